//! Finds the hidden columns for which a key allows neither NULL nor a placeholder.

use super::rules::{Rule, Rules};
use super::schema::{Column, ForeignKey, Schema};

impl Schema<'_> {
    /// Has each count as unique and never NULL, so that hiding hashes it.
    pub(super) fn demand_hashes(&mut self, rules: &Rules) {
        for column in self.tables.values_mut().flat_map(|it| &mut it.columns) {
            column.is_required |= column.has_equal_nulls && column.form().is_some();
        }
        while let Some((table, name)) = self.keys.iter().find_map(|it| self.unhashed_end(rules, it))
        {
            let columns = self.tables.get_mut(&table).into_iter().flat_map(|it| &mut it.columns);
            for column in columns.filter(|it| it.name == name) {
                (column.is_required, column.is_unique) = (true, true);
            }
        }
    }

    /// A table and column that needs a hash for `key` to hold, since both ends are hidden.
    fn unhashed_end(&self, rules: &Rules, key: &ForeignKey) -> Option<(u32, String)> {
        let hidden = |table, name| self.hidden_column(rules, table, name);
        // Postgres does not check a key that has a NULL.
        if key.pairs.iter().filter_map(|[own, _]| hidden(key.table, own)).any(|it| !it.is_required)
        {
            return None;
        }
        key.pairs.iter().find_map(|[own, other]| {
            let end =
                |table, name| Some((table, hidden(table, name).filter(|it| it.form().is_some())?));
            let mut ends = [end(key.table, own)?, end(key.referenced, other)?].into_iter();
            let (table, column) = ends.find(|(_, it)| !(it.is_required && it.is_unique))?;
            Some((table, column.name.clone()))
        })
    }

    fn hidden_column(&self, rules: &Rules, table: u32, name: &str) -> Option<&Column> {
        let table = self.tables.get(&table)?;
        let [schema, relation] = &table.relation.path;
        let rule = rules.schemas.get(&**schema)?.get(&**relation)?.get(name);
        table.columns.iter().find(|it| it.name == name && matches!(rule, None | Some(Rule::Hide)))
    }
}
