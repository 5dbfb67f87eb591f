"""A person at the office's page, who knows only its words."""

import time

from selenium.common.exceptions import WebDriverException
from selenium.webdriver.common.by import By

from splitlap.page.serving import DOOR


class Manager:
    def __init__(self, browser):
        self.browser = browser

    def open(self, home):
        while not (home / DOOR).exists():
            time.sleep(0.1)
        self.browser.get((home / DOOR).as_uri())

    def _until(self, attempt):
        """The page replaces its parts as news comes."""
        while True:
            try:
                if result := attempt():
                    return result
            except WebDriverException:
                pass
            time.sleep(0.1)

    @property
    def text(self):
        return self._until(lambda: self.browser.find_element(By.TAG_NAME, "main").text)

    def sees(self, *words):
        """Waits for any of them, and returns all that the page says."""
        while not any(each in (text := self.text) for each in words):
            time.sleep(0.1)
        return text

    def press(self, label, beside=""):
        row = f"//tr[td[normalize-space()='{beside}']]" if beside else ""
        path = f"{row}//*[self::a or self::button][starts-with(normalize-space(), '{label}')]"
        page = self.browser.find_element(By.TAG_NAME, "html")
        self._until(lambda: self.browser.find_element(By.XPATH, path).click() or True)
        self._until(lambda: self.browser.find_element(By.TAG_NAME, "html") != page)

    def fill(self, name, text):
        field = self._until(lambda: self.browser.find_element(By.NAME, name))
        if field.get_attribute("type") != "file":
            field.clear()
        field.send_keys(text)

    def tick(self, label):
        self.browser.find_element(By.XPATH, f"//label[contains(., '{label}')]/input").click()
