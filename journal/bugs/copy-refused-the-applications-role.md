# A copy over SQL refused the application's own role

**Found by** a second reader, on the real system, before any release had it.

**Showed.** Guides for Django give its role `SET timezone TO 'UTC'`. Release 0.3 copied a database as that role, and the new check of settings refused to.

**Cause.** A role's own time zone hides the server's, and the copy stopped for that. The remedy was to reset the role's, which here would change production.

**Fix.** If the reading role owns a table and is no superuser, the copy names the hidden setting and goes on. That role's value comes along, so it gets the same answers.

**Left.** Other roles, `app` among them, then have the compute host's time zone, as the warning says.

**Cost.** One query.

**Test.** `an_ordinary_role_brings_its_own_zone_and_no_setting_of_a_library`.
