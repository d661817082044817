//! Forks, restores, restarts, and faults of storage nodes.

use silt_base::Result;

use super::model::{Branch, Mark};
use super::{Generator, SESSIONS, STORAGE_NODES, TABLES, sql};
use crate::script::{Point, Statement, Step};

const BRANCHES_MAX: usize = 4;
const MARKS_MAX: usize = 4;

impl Generator<'_, '_> {
    /// Saves all WAL so far, including that of asynchronous commits and of `nextval` in open
    /// transactions. Every check counts these rows.
    async fn commit(&mut self) -> Result<()> {
        self.control("insert into commits default values").await.map(drop)
    }

    async fn mark(&mut self) -> Result<String> {
        if self.marks.len() == MARKS_MAX {
            let mark = self.dice.any(self.marks.keys().cloned()).expect("there are marks");
            self.marks.remove(&mark);
            self.step(Step::Unmark { mark }).await?;
        }
        self.commit().await?;
        let (mark, branch) = (self.new_name("m"), self.branch.clone());
        self.step(Step::Mark { mark: mark.clone(), branch: branch.clone() }).await?;
        let contents = self.here().contents.clone();
        self.marks.insert(mark.clone(), Mark { branch, contents });
        Ok(mark)
    }

    /// A mark that reaches over work which nobody sees, so that a fork can fall between any two
    /// of its records: within a page split, an index build or a vacuum.
    pub(super) async fn mark_a_range(&mut self) -> Result<String> {
        let mark = self.mark().await?;
        let number = self.dice.index(SESSIONS);
        let (session, spare) = (self.session(number), self.spare_session());
        for _ in 0..self.dice.below(5) {
            if self.dice.percent(35) {
                let sql = self.maintenance(&spare);
                self.sql(&spare, sql).await?;
            } else {
                if self.here().transaction(&session).is_none() {
                    self.begin(&session).await?;
                }
                self.transactional_work(&session).await?;
            }
        }
        self.step(Step::Extend { mark: mark.clone() }).await?;
        Ok(mark)
    }

    async fn unmark(&mut self, is_meant: impl Fn(&Mark) -> bool) -> Result<()> {
        for (mark, _) in self.marks.extract_if(.., |_, it| is_meant(it)).collect::<Vec<_>>() {
            self.step(Step::Unmark { mark }).await?;
        }
        Ok(())
    }

    async fn past_point(&mut self) -> Result<(String, Point)> {
        let mark = match self.dice.any(self.marks.keys().cloned()) {
            Some(mark) if self.dice.percent(70) => mark,
            _ => self.mark_a_range().await?,
        };
        let within = Point::Lsn(self.dice.below(1001).into());
        Ok((mark, self.dice.weighted(&[(3, Point::Time), (1, Point::Lsn(0)), (6, within)])))
    }

    pub(super) async fn fork(&mut self) -> Result<()> {
        let count = self.dice.weighted(&[(3, 1), (1, 2)]);
        while self.branches.len() + count > BRANCHES_MAX {
            self.delete_a_branch().await?;
        }
        let (mark, point) = match self.dice.percent(35) {
            true => (self.mark().await?, Point::Head),
            false => self.past_point().await?,
        };
        let forks: Vec<_> = (0..count).map(|_| self.new_name("b")).collect();
        for branch in &forks {
            self.step(Step::Fork { branch: branch.clone(), mark: mark.clone(), point }).await?;
            self.arrive(branch.clone(), Some(self.marks[&mark].branch.clone()), &mark).await?;
        }
        if count > 1 { self.diverge(&forks).await } else { Ok(()) }
    }

    /// Siblings start from the same LSN, transaction id and OID. So when each runs a migration,
    /// they write different pages under the same file names and at much the same LSNs.
    async fn diverge(&mut self, siblings: &[String]) -> Result<()> {
        let [rewritten, updated] = [(); 2].map(|()| self.dice.pick(&TABLES));
        for sibling in siblings {
            self.branch.clone_from(sibling);
            let (session, dice) = (self.spare_session(), &mut self.dice);
            for sql in [sql::refill(dice, rewritten), sql::write(dice, updated, None)] {
                self.sql(&session, sql).await?;
            }
            match self.dice.below(3) {
                0 => self.step(Step::Stop { branch: sibling.clone() }).await?,
                1 => self.evict_thoroughly().await?,
                _ => {}
            }
        }
        for sibling in siblings {
            self.branch.clone_from(sibling);
            for table in [rewritten, updated] {
                self.sql(&self.spare_session(), sql::digest(table)).await?;
            }
        }
        Ok(())
    }

    async fn delete_a_branch(&mut self) -> Result<()> {
        let forks = self.branches.keys().filter(|name| *name != "main").cloned();
        let branch = self.dice.any(forks).expect("there are forks");
        self.branch = branch.clone();
        self.check().await?;
        self.step(Step::Delete { branch: branch.clone() }).await?;
        self.forget(&branch).await?;
        self.move_elsewhere();
        Ok(())
    }

    /// Forgets a branch whose history has ended. Returns its parent.
    async fn forget(&mut self, branch: &str) -> Result<Option<String>> {
        self.unmark(|mark| mark.branch == branch).await?;
        for child in self.branches.values_mut() {
            child.parent.take_if(|parent| parent == branch);
        }
        Ok(self.branches.remove(branch).and_then(|branch| branch.parent))
    }

    /// Moves to a branch that now shows `mark`.
    async fn arrive(&mut self, name: String, parent: Option<String>, mark: &str) -> Result<()> {
        let contents = self.marks[mark].contents.clone();
        self.forget(&name).await?;
        self.branches.insert(name.clone(), Branch { contents, parent, ..Branch::default() });
        self.move_to(name);
        self.maybe_check().await
    }

    /// A check reads every page, so without one the next writes meet cold caches.
    async fn maybe_check(&mut self) -> Result<()> {
        if self.dice.percent(40) { self.check().await } else { Ok(()) }
    }

    /// Looks at the past through a read-only URL, or goes back to it.
    pub(super) async fn rewind(&mut self) -> Result<()> {
        if let Some(parent) = self.here().parent.clone().filter(|_| self.dice.percent(25)) {
            let branch = self.branch.clone();
            self.move_to(parent.clone());
            let mark = self.mark().await?;
            self.step(Step::Reset { branch: branch.clone(), mark: mark.clone() }).await?;
            return self.arrive(branch, Some(parent), &mark).await;
        }
        let (mark, point) = self.past_point().await?;
        let branch = self.marks[&mark].branch.clone();
        if branch != "main" && self.dice.percent(40) {
            self.step(Step::Restore { mark: mark.clone(), point }).await?;
            return self.arrive(branch, None, &mark).await;
        }
        let salt = self.dice.below(30).into();
        self.step(Step::View { mark, point, salt }).await
    }

    pub(super) async fn restart(&mut self) -> Result<()> {
        let branch = self.branch.clone();
        match self.dice.below(10) {
            0 => self.step(Step::StopAndFork { branch }).await?,
            1..4 => self.step(Step::Stop { branch }).await?,
            4..6 => {
                self.commit().await?;
                self.step(Step::Kill { branch }).await?;
            }
            6..9 => self.interrupt().await?,
            _ => {
                for name in self.branches.keys().cloned().collect::<Vec<_>>() {
                    self.branch = name;
                    self.commit().await?;
                    self.here().open.clear();
                }
                self.step(Step::KillHost).await?;
                self.move_elsewhere();
            }
        }
        self.here().open.clear();
        self.maybe_check().await
    }

    async fn interrupt(&mut self) -> Result<()> {
        self.commit().await?;
        let session = self.spare_session();
        let table = self.table_for(&session, &TABLES, true);
        let sql = match self.dice.below(3) {
            0 => self.maintenance(&session),
            1 => format!("begin; {}", sql::alter(&mut self.dice, table, "")),
            _ => format!(
                "begin; {}",
                [(); 4].map(|()| sql::write(&mut self.dice, table, None)).join("; ")
            ),
        };
        let after_ms = (self.dice.size(200) - 1).into();
        self.step(Step::Interrupt { after_ms, statement: Statement { session, sql } }).await
    }

    pub(super) async fn disturb_storage(&mut self) -> Result<()> {
        if let Some(node) = self.stopped_node.take() {
            return self.step(Step::Silt(format!("node start {node}"))).await;
        }
        let branch = self.branch.clone();
        match self.dice.below(10) {
            0..4 => {
                let node = self.dice.pick(&STORAGE_NODES);
                self.step(Step::Silt(format!("node stop {node} --kill"))).await?;
                if self.dice.percent(50) {
                    self.stopped_node = Some(node);
                    return Ok(());
                }
                self.step(Step::Silt(format!("node start {node}"))).await
            }
            4 => {
                self.step(Step::Silt("node stop controller-1 --kill".to_owned())).await?;
                self.step(Step::Silt("node start controller-1".to_owned())).await
            }
            5..7 => self.step(Step::Upload { branch }).await,
            7..9 => self.step(Step::Evict).await,
            _ => {
                self.unmark(|_| true).await?;
                self.step(Step::CollectGarbage { branch }).await
            }
        }
    }
}
