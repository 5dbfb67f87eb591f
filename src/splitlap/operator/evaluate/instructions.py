"""General instructions whose answers a program can check. None of them is ever trained on.

They are easy, so that a small assistant follows many: the measure is how many of those it keeps.
"""

import re
from typing import NamedTuple

from splitlap.operator.evaluate.prompts import without_thought

ANSWER_TOKENS = 56

# Each kind has a prompt, a pattern that a good answer matches, and the words that fill them.
# fmt: off
KINDS = {
    "capitals": (
        "What is the capital of {0}?", r"\b{1}\b",
        "France|Paris; Japan|Tokyo; Italy|Rome; Egypt|Cairo; Spain|Madrid; Canada|Ottawa; "
        "Peru|Lima; Greece|Athens; Norway|Oslo; Kenya|Nairobi; Poland|Warsaw; Cuba|Havana",
    ),
    "facts": (
        "{0}?", r"\b({1})\b",
        "Which planet is the largest|Jupiter; Who wrote Hamlet|Shakespeare; "
        "What do bees make|honey; Who painted the Mona Lisa|Vinci; "
        "How many legs does a spider have|8|eight; Which ocean is the largest|Pacific; "
        "What is the chemical symbol for gold|Au; Which organ pumps blood|heart; "
        "What language is spoken in Brazil|Portuguese; Which month follows March|April; "
        "What is the highest mountain on Earth|Everest; What colour is a ripe banana|yellow",
    ),
    "sums": (
        "What is {0}?", r"\b{1}\b",
        "2 + 3|5; 7 + 8|15; 10 - 4|6; 6 times 7|42; 9 + 9|18; 3 times 4|12; 20 - 5|15; "
        "12 + 13|25; 5 times 5|25; 100 divided by 4|25; 8 + 6|14; 30 + 40|70",
    ),
    "opposites": (
        "What is the opposite of '{0}'?", r"\b({1})\b",
        "hot|cold; tall|short; fast|slow; happy|sad|unhappy; early|late; heavy|light; "
        "rich|poor; wet|dry; strong|weak; day|night; full|empty; young|old",
    ),
    "translation": (
        "Translate into {0}.", r"\b({1})",
        "French: thank you|merci; Spanish: thank you|gracias; French: good morning|bonjour; "
        "Spanish: hello|hola; German: thank you|danke; French: the cat|chat; "
        "Spanish: the house|casa; Spanish: water|agua; German: good morning|guten; "
        "French: I love you|aime; Italian: thank you|grazie; Spanish: my friend|amig",
    ),
    "reading": (
        "{0}? Answer in one short sentence.", r"\A(?=.*\b({1})\b).{{0,120}}\Z",
        "Tom has a red bike and Ann has a blue one. What colour is Ann's bike|blue; "
        "The train leaves at noon from Leeds. Where does it leave from|Leeds; "
        "Mia baked bread and Leo made soup. Who made soup|Leo; "
        "The shop opens on Monday and shuts on Friday. When does it shut|Friday; "
        "Sam keeps two goats and a horse. How many goats has he|two|2; "
        "The key is under the mat. Where is the key|mat; "
        "Eva plays the cello, and her brother the drums. What does Eva play|cello; "
        "It rained, so we went to the museum. Where did we go|museum; "
        "Raj is a nurse and Kim is a pilot. What is Kim's job|pilot; "
        "The cake needs flour and six eggs. How many eggs does it need|six|6; "
        "Our dog is called Pepper. What is the dog's name|Pepper; "
        "Nina moved from Lyon to Porto. Where does she live now|Porto",
    ),
    "numbered lists": (
        "Give a numbered list of three {0}.", r"^1\. \S.*^2\. \S",
        "fruits; animals; colours; sports; countries; vegetables; jobs; musical instruments; "
        "drinks; flowers; tools; board games",
    ),
    "bullet points": (
        "List some {0}, as bullet points.", r"^[-*•] \S.*^[-*•] \S",
        "things to pack for a beach; pizza toppings; kinds of tree; school subjects; "
        "things in a kitchen; kinds of weather; pets; farm animals; breakfast foods; "
        "means of transport; hobbies; pieces of furniture",
    ),
    "given words": (
        "Write one sentence that uses the word '{0}'.", r"\A(?!.*\bword\b)(?=.*{0}).{{20,200}}\Z",
        "garden; river; candle; window; bicycle; winter; coffee; mountain; umbrella; library; "
        "piano; ocean",
    ),
    "letters": (
        "Write a short e-mail to {0} about {1}. Begin with a greeting.",
        r"^(Dear|Hi|Hello|Hey) {0}\b",
        "Maria|lunch tomorrow; John|a lost scarf; Priya|her birthday; Omar|a football match; "
        "Lucy|a book she lent me; Chen|our holiday; Peter|a broken printer; Sofia|a new job; "
        "David|moving house; Grace|a concert; Ivan|his exam; Emma|a picnic",
    ),
    "verse": (
        "Write a short poem about {0}.", r"(^[^\n]{{10,70}}\n+){{3}}",
        "the sea; autumn; a cat; the moon; rain; friendship; snow; a train; the sun; spring; "
        "a forest; the stars",
    ),
    "code": (
        "Write a Python function named {0} that {1}.", r"\bdef {0}\(",
        "add|adds two numbers; square|squares a number; greet|says hello; "
        "is_even|tests whether a number is even; reverse|reverses a string; "
        "largest|finds the largest item of a list; mean|averages a list; double|doubles a number; "
        "shout|puts a string in capitals; count_words|counts the words of a string; "
        "area|gives the area of a circle; last|returns the last item of a list",
    ),
    "JSON": (
        "Write a JSON object with the key \"{0}\" and the value \"{1}\".",
        r"\{{\s*\"{0}\":\s*\"{1}\"",
        "name|Alice; city|Dublin; colour|green; animal|fox; food|rice; day|Tuesday; "
        "sport|tennis; fruit|plum; car|van; month|June; tool|hammer; drink|tea",
    ),
    "grammar": (
        "Correct the grammar: {0}.", r"\b({1})",
        "She go to school every day|goes; They is my friends|they are; "
        "He have two sisters|he has; I has a dog|I have; We was late|we were; "
        "The childs are playing|children; He don't like milk|doesn't|does not; "
        "You is very kind|you are; She have a car|she has; I eated an apple|I ate; "
        "The dogs barks at night|dogs bark\\b; It are cold today|it is|it's",
    ),
}
# fmt: on


class Instruction(NamedTuple):
    kind: str
    prompt: str
    pattern: str

    def is_followed(self, answer: str) -> bool:
        return bool(re.search(self.pattern, without_thought(answer).strip(), re.I | re.M | re.S))


def instructions() -> list[Instruction]:
    return [
        Instruction(kind, prompt.format(first, rest), pattern.format(first, rest))
        for kind, (prompt, pattern, cases) in KINDS.items()
        for first, _, rest in (case.partition("|") for case in cases.split("; "))
    ]
