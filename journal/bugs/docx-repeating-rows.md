# Rows in a content control vanished from DOCX tables

**Found by** the independent test of an office's files. A row in Word's Repeating Section was lost with no report.

**Cause.** anydoc reads only rows that are children of their table. Rows inside `customXml` were lost too.

**Fix.** The pass before it moves every row up to its table.

**Test.** `test_a_content_control_hides_nothing` wraps each level of a table in turn. The first case holds. No cost.
