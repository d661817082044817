//! Work in one database: interleaved transactions, and statements that run at once.

use silt_base::Result;

use super::model::Transaction;
use super::{COUNTERS, Generator, SESSIONS, STORAGE_NODES, TABLES, sql};
use crate::script::{SessionId, Statement, Step};

const PREPARED_MAX: usize = 3;
const TEMPORARY_TABLE: &str = "mine";
/// Stands for all the objects of [`sql::miscellany`].
const MISCELLANY: &str = "miscellany";

impl Generator<'_, '_> {
    /// One session does its next thing.
    pub(super) async fn work(&mut self) -> Result<()> {
        let number = self.dice.index(SESSIONS);
        let session = self.session(number);
        let is_open = self.here().transaction(&session).is_some();
        match (self.dice.below(100), is_open) {
            (0..14, true) => self.finish(&session).await,
            (0..14, false) => self.begin(&session).await,
            (14..26, false) => {
                let sql = self.maintenance(&session);
                self.sql(&session, sql).await.map(drop)
            }
            (26..29, false) => self.finish_a_prepared_transaction().await,
            (29..31, false) => self.index_concurrently(&session).await,
            (88.., _) => self.use_a_sequence(&session).await,
            _ => self.transactional_work(&session).await,
        }
    }

    pub(super) async fn begin(&mut self, session: &SessionId) -> Result<()> {
        let level = self.dice.pick(&["read committed", "read committed", "repeatable read"]);
        self.begin_at(session, level).await
    }

    async fn begin_at(&mut self, session: &SessionId, level: &str) -> Result<()> {
        self.sql(session, format!("begin isolation level {level}")).await?;
        let database = session.database.clone();
        let transaction = Transaction { database: database.clone(), ..Transaction::default() };
        self.here().open.insert((database, session.number), transaction);
        Ok(())
    }

    pub(super) async fn finish(&mut self, session: &SessionId) -> Result<()> {
        let Some(transaction) = self.here().end(session) else { return Ok(()) };
        if let Some((cursor, _)) = transaction.cursors.last() {
            self.sql(session, format!("fetch all from {cursor}")).await?;
        }
        let has_room = self.here().contents.prepared.len() < PREPARED_MAX;
        if has_room && !transaction.is_unpreparable && self.dice.percent(25) {
            let gid = self.new_name("p");
            if self.sql(session, format!("prepare transaction '{gid}'")).await? {
                self.here().contents.prepared.insert(gid, transaction);
            }
            return Ok(());
        }
        let end = self.dice.weighted(&[(3, "commit"), (1, "rollback")]);
        self.sql(session, end).await.map(drop)
    }

    async fn finish_a_prepared_transaction(&mut self) -> Result<()> {
        let prepared = &self.branches[&self.branch].contents.prepared;
        let Some(gid) = self.dice.any(prepared.keys().cloned()) else { return Ok(()) };
        self.finish_prepared(&gid).await
    }

    async fn finish_prepared(&mut self, gid: &str) -> Result<()> {
        let Transaction { database, .. } =
            self.here().contents.prepared.remove(gid).expect("it is listed");
        let end = self.dice.weighted(&[(3, "commit"), (1, "rollback")]);
        let session = SessionId { database, ..self.spare_session() };
        self.sql(&session, format!("{end} prepared '{gid}'")).await.map(drop)
    }

    /// Ends all open and prepared transactions in a database.
    pub(super) async fn quiesce(&mut self, database: &str) -> Result<()> {
        for number in 0..SESSIONS {
            self.finish(&SessionId { database: database.to_owned(), ..self.session(number) })
                .await?;
        }
        for (gid, transaction) in self.here().contents.prepared.clone() {
            if transaction.database == database {
                self.finish_prepared(&gid).await?;
            }
        }
        Ok(())
    }

    /// Work that no other session sees until this one commits, so it touches no sequence.
    pub(super) async fn transactional_work(&mut self, session: &SessionId) -> Result<()> {
        let is_open = self.here().transaction(session).is_some();
        let mut choice = self.dice.below(100);
        if choice < 14 && !self.dice.percent(self.ddl_percent) {
            choice = 99;
        }
        let is_ddl = choice < 14;
        let table = self.table_for(session, &TABLES, is_ddl);
        let dice = &mut self.dice;
        let statements = match choice {
            0..3 if !is_open => return self.copy_frozen(session, table).await,
            0..14 => vec![sql::alter(dice, table, "")],
            14..20 => return self.use_a_temporary_table(session).await,
            20..24 => {
                self.note_use(session, MISCELLANY, true);
                vec![sql::miscellany(&mut self.dice)]
            }
            24..34 if is_open => return self.use_a_savepoint(session).await,
            34..48 if is_open => return self.use_a_cursor(session, table).await,
            48..54 => vec![sql::lock_rows(dice, table)],
            54..59 => sql::copy(dice, table).to_vec(),
            59..72 => vec![sql::read(dice, table, None)],
            _ => vec![sql::write(dice, table, None)],
        };
        self.note_use(session, table, is_ddl);
        self.attempt(session, statements).await.map(drop)
    }

    /// `COPY FREEZE` needs a transaction that has done nothing but empty the table.
    async fn copy_frozen(&mut self, session: &SessionId, table: &str) -> Result<()> {
        self.begin_at(session, "read committed").await?;
        self.note_use(session, table, true);
        let statements = sql::copy_frozen(&mut self.dice, table).to_vec();
        self.attempt(session, statements).await.map(drop)
    }

    /// Runs statements up to the first that fails, and then gets the transaction out of its
    /// failed state. Returns whether all succeeded.
    async fn attempt(&mut self, session: &SessionId, statements: Vec<String>) -> Result<bool> {
        for sql in statements {
            if self.sql(session, sql).await? {
                continue;
            }
            match self.here().transaction(session).map(|transaction| transaction.savepoints) {
                None => {}
                Some(0) => {
                    self.here().end(session);
                    self.sql(session, "rollback").await?;
                }
                Some(_) => self.roll_back_to_savepoint(session).await?,
            }
            return Ok(false);
        }
        Ok(true)
    }

    /// Mostly one that no other transaction has locked against this use.
    pub(super) fn table_for(
        &mut self,
        session: &SessionId,
        tables: &[&'static str],
        is_ddl: bool,
    ) -> &'static str {
        let branch = &self.branches[&self.branch];
        let is_free = |table: &&'static str| {
            branch
                .others(session)
                .all(|it| !if is_ddl { &it.used } else { &it.altered }.contains(*table))
        };
        let free = self.dice.any(tables.iter().copied().filter(is_free));
        free.filter(|_| self.dice.percent(95)).unwrap_or_else(|| self.dice.pick(tables))
    }

    fn note_use(&mut self, session: &SessionId, table: &str, is_ddl: bool) {
        if let Some(transaction) = self.here().transaction(session) {
            transaction.used.insert(table.to_owned());
            transaction.altered.extend(is_ddl.then(|| table.to_owned()));
            transaction.is_unpreparable |=
                table == TEMPORARY_TABLE || (is_ddl && COUNTERS.contains(&table));
        }
    }

    fn is_unused(&self, session: &SessionId, table: &str) -> bool {
        self.branches[&self.branch].others(session).all(|other| !other.used.contains(table))
    }

    /// A statement for a session outside a transaction, which changes no answer.
    pub(super) fn maintenance(&mut self, session: &SessionId) -> String {
        let is_exclusive = self.dice.percent(50);
        let table = self.table_for(session, &TABLES, is_exclusive);
        let may_truncate = self.is_unused(session, table);
        if self.dice.percent(self.ddl_percent / 4) {
            sql::rewrite(&mut self.dice, table)
        } else {
            sql::maintain(&mut self.dice, table, may_truncate)
        }
    }

    async fn use_a_savepoint(&mut self, session: &SessionId) -> Result<()> {
        let choice = self.dice.below(5);
        let transaction = self.here().transaction(session).expect("it is open");
        if transaction.savepoints == 0 || choice < 2 {
            transaction.savepoints += 1;
            return self.sql(session, "savepoint s").await.map(drop);
        }
        if choice == 2 {
            transaction.savepoints -= 1;
            for (_, depth) in &mut transaction.cursors {
                *depth = transaction.savepoints.min(*depth);
            }
            return self.sql(session, "release s").await.map(drop);
        }
        self.roll_back_to_savepoint(session).await
    }

    async fn roll_back_to_savepoint(&mut self, session: &SessionId) -> Result<()> {
        let Transaction { savepoints, cursors, .. } =
            self.here().transaction(session).expect("it is open");
        cursors.retain(|(_, depth)| depth < savepoints);
        self.sql(session, "rollback to s").await.map(drop)
    }

    /// A cursor sees its transaction's rows as of its own command id. For a row that is written
    /// before and after it that takes a combo command id, which is on the page but not in the WAL.
    async fn use_a_cursor(&mut self, session: &SessionId, table: &'static str) -> Result<()> {
        self.note_use(session, table, false);
        let cursors = self.here().transaction(session).expect("it is open").cursors.clone();
        if let Some((cursor, _)) = self.dice.any(cursors).filter(|_| self.dice.percent(60)) {
            let direction = self.dice.pick(&["forward", "forward", "backward"]);
            let fetch = format!("fetch {direction} {} from {cursor}", self.dice.size(3000));
            return self.attempt(session, vec![fetch]).await.map(drop);
        }
        let cursor = self.new_name("c");
        let make = self.dice.pick(&[sql::write, sql::upsert, sql::upsert]);
        let write = make(&mut self.dice, table, None);
        if self.attempt(session, vec![write.clone(), sql::declare_cursor(&cursor, table)]).await? {
            let transaction = self.here().transaction(session).expect("nothing has failed");
            transaction.cursors.push((cursor.clone(), transaction.savepoints));
            if self.attempt(session, vec![write]).await? && self.dice.percent(50) {
                self.evict_thoroughly().await?;
                self.attempt(session, vec![format!("fetch all from {cursor}")]).await?;
            }
        }
        Ok(())
    }

    async fn use_a_temporary_table(&mut self, session: &SessionId) -> Result<()> {
        let is_open = self.here().transaction(session).is_some();
        self.note_use(session, TEMPORARY_TABLE, false);
        let (dice, table) = (&mut self.dice, TEMPORARY_TABLE);
        let at_commit = dice.weighted(&[(4, "preserve"), (1, "delete")]);
        let create = format!(
            "create temp table if not exists {table} (like fuzz.shape, primary key (id)) \
            on commit {at_commit} rows"
        );
        let change = match dice.below(6) {
            0 => sql::alter(dice, table, "temp"),
            1 if !is_open => sql::maintain(dice, table, true),
            2 if !is_open => sql::rewrite(dice, table),
            _ => sql::write(dice, table, None),
        };
        let mut statements = vec![create, change, sql::read(dice, table, None)];
        // ON COMMIT DELETE ROWS meets the stock bug that `sql::truncate` describes.
        statements.retain(|sql| !sql.contains("using spgist"));
        self.attempt(session, statements).await.map(drop)
    }

    async fn use_a_sequence(&mut self, session: &SessionId) -> Result<()> {
        let is_ddl = self.dice.percent(30);
        let table = self.table_for(session, &COUNTERS, is_ddl);
        self.note_use(session, table, is_ddl);
        let mut statements =
            Vec::from_iter(is_ddl.then(|| sql::alter_counter(&mut self.dice, table)));
        statements.extend(self.dice.percent(80).then(|| sql::draw(&mut self.dice, table)));
        self.attempt(session, statements).await.map(drop)
    }

    /// `CONCURRENTLY` waits for other transactions, so it runs only when there are none.
    async fn index_concurrently(&mut self, session: &SessionId) -> Result<()> {
        if self.here().others(session).next().is_some() {
            return Ok(());
        }
        let table = self.dice.pick(&TABLES);
        let statements = match self.dice.below(3) {
            0 => vec![format!("reindex table concurrently {table}")],
            _ => sql::replace_index(&mut self.dice, table, "concurrently ").to_vec(),
        };
        self.attempt(session, statements).await.map(drop)
    }

    /// Writers of disjoint rows race each other, a vacuum or an index build, and readers of the
    /// same table on the other branches.
    pub(super) async fn work_concurrently(&mut self) -> Result<()> {
        self.quiesce(&self.database.clone()).await?;
        let (table, spare) = (self.dice.pick(&TABLES), self.spare_session());
        let maintenance = match self.dice.below(4) {
            0 => format!("reindex table concurrently {table}"),
            1 => {
                let [drop, create] = sql::replace_index(&mut self.dice, table, "concurrently ");
                self.sql(&spare, drop).await?;
                create
            }
            _ => sql::vacuum(&mut self.dice, table, true),
        };
        let mut statements = vec![Statement { session: spare.clone(), sql: maintenance }];
        for number in 0..SESSIONS {
            let (dice, lane) = (&mut self.dice, Some((number as u32, SESSIONS as u32)));
            let sql =
                [sql::write, sql::write, sql::read].map(|make| make(dice, table, lane)).join("; ");
            statements.push(Statement { session: self.session(number), sql });
        }
        for (name, branch) in &self.branches {
            if *name != self.branch && branch.contents.databases.contains(&self.database) {
                let session = SessionId { branch: name.clone(), ..spare.clone() };
                statements.push(Statement { session, sql: sql::read(&mut self.dice, table, None) });
            }
        }
        if self.stopped_node.is_some() || self.dice.percent(80) {
            return self.step(Step::Together(statements)).await;
        }
        let node = self.dice.pick(&STORAGE_NODES);
        self.step(Step::KillNodeDuring { node: node.to_owned(), statements }).await?;
        self.step(Step::Silt(format!("node start {node}"))).await
    }

    /// A file gets shorter and then longer again, with other rows in the same blocks.
    pub(super) async fn shrink_and_regrow(&mut self) -> Result<()> {
        self.quiesce(&self.database.clone()).await?;
        let (table, session) = (self.dice.pick(&TABLES), self.spare_session());
        let delete = sql::delete_tail(&mut self.dice, table);
        self.sql(&session, delete).await?;
        self.sql(&session, format!("vacuum (index_cleanup on) {table}")).await?;
        match self.dice.below(4) {
            0 => self.evict().await?,
            1 => drop(self.mark_a_range().await?),
            _ => {}
        }
        let copy = sql::copy(&mut self.dice, table).to_vec();
        self.attempt(&session, copy).await.map(drop)
    }
}
