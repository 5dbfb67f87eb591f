"""The page from which a manager runs an office. See journal/office-page.md."""
