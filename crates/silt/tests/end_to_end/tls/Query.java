/** Prints 42, fetched from DATABASE_URL. */
class Query {
  public static void main(String[] arguments) throws Exception {
    try (var connection = java.sql.DriverManager.getConnection(System.getenv("DATABASE_URL"))) {
      var rows = connection.createStatement().executeQuery("select 6 * 7");
      rows.next();
      System.out.println(rows.getInt(1));
    }
  }
}
