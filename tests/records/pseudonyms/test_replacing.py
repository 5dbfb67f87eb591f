"""What is replaced, what stays, and what a surrogate may depend on."""

import re

import pytest

from splitlap.records.pseudonyms.language import english_lines


@pytest.mark.parametrize(
    "marked",
    [
        "Write to [o.venn@example.org] or see [example.org/clients/venn].",
        "Ring [(555) 201-8834], [555.201.8834], [+44 20 7946 0958] or [07700 900123].",
        "She was born on [17 April 1988]; his DOB is [4/17/88]; date_of_birth: [1988-04-17].",
        "Account [4410 2291 0087 5512], sort code [20-45-77], IBAN [GB29 NWBK 6016 1331 9268 19].",
        "Case [2:21-cv-04418], claim no. [K40YJ512], matter [4417], SSN [078-05-1120].",
        "NI number [QQ 12 34 56 C], policy #[88213].",
        "Alien number [209 114 873], acct no. [1234 5678], IBAN [DE89 3704 0044 0532 0130 00].",
        "No. [19\u20131392], case [23 CR 88], SSN [078\u201305\u20131120], d/o/b [4/17/88].",
        "She moved from [1200] [Broadway] to [7] [Alder] Wharf, [K1A 0B1].",
        "Lives at Flat [4B], [22] [Alder] Road, [Stockbridge] [SO20 6HF].",
        "lives at [418] [juniper] ave, po box [7731]",
        "Sold to [Brightwater] Logistics Ltd and to Mrs [Price].",
        "Judge [Hill] heard Mr [Foreman], Dr [Fu] and our client [Ada].",
        "Rang [Orla Venkatrell] about Mr [Ring].",
        "The witness, [Иванов], and [王伟] both signed the form.",
        "She was born on\n[12/03/1980].\nDate of birth:\n[14 March 1936]",
        "Name\tDate of birth\tHearing\nx\t[12/03/1980]\t4 May 2021\ny\t[1 May 1977]\t5 May 2021",
        "See order no. [FL-2023-00421], order [2:21-cv-04417] and Case No. [21-345].",
        "Account number: [4417000], ref: [12.50].",
        "Policy no. [250000], policy: [250001], policy: [310000-2], account #[120000].",
        "Client: [Orla Venkatrell]\nEmployment Tribunal claim",
        "The [Orla Venkatrell] Employment Tribunal claim is under the Housing Act.",
        "Lives at [12] [The] Green, [8] [The] Crescent, [45] [May] Street or [27] [County] Road.",
        "Dr [Daubert] and Mr [Bivens] filed a Jencks motion.",
        "DOB\t[3 May 1950]\nChild\tDOB\tNotes\nx\t[12/03/2010]\till\nand late\ny\t[14/07/2012]\t-",
        "Her account [44172] in arrears, loan [90817263] in arrears, CHF [77120395], CAD [48213].",
        "Name Date of birth Hearing\nx [23/09/2014] 4 May 2021\nand late\ny [1 May 2011] 5 May 2021"
        "\nThe appeal is due on 6 May 2021.",
        "Q. What is your date of birth?\nA. [March 15, 1966].\nQ. And the sale?\nA. May 4, 2021.",
        "They were born on [12 June 2010] and [19 August 2013], and moved on 4 May 2021.",
        "Dates of birth: [14/02/2012], [28/11/2016]\nDate of birth\t[13/05/1977]\t[30/06/1975]",
        "He was born on the [24th day of March, 1988]. DOB [10 / 03 / 1993]",
        "She was born on [March the 16th, 1997], and he was born on [4th March '81].",
        "DOB [12MAR84], born [3Jun1979], under ref [12MAR20241] and [12MAR2024-17].",
        "Our ref RC [21/4471], Case No. RC [23-1187], Policy RSA [4471-2231-9981].",
        "Her account is ARS [1234-5678]. Office HRS [555-1234].",
        "Account number\t\t\t\t\t[4417]\nRef:\t\t[4418]\nDOB\t\t\t\t\t[September 2014]",
        "Name Date of birth Hearing\nx [14/07/1979] [03/03/11]",
        "Name Date of birth Seen\nx [14/07/1979] 03/03/2011\nIt was listed for 4 May 2022 and then",
        "DOB: [12/06/2010]\t[03/03/2012]\tSchool\nDOB [04/05/2010]; [09/06/2012] both at school",
        "DOB: [12/06/1980]\tHearing\t03/03/2021\nDOB [04/05/1980]; she rang on 09/06/2022",
        "They were born [4 May 2010] in town and [6 June 2012], and left on 9 June 2022.",
        "She was born on [4 May 1980] in town and married on 9 June 2022.",
        "She was born on [4 May 1980] and 9 June 2022 is the trial date.",
        "The twins, born [4 May 2010] and [5 May 2010] live here. DOB [1/2/80], [3/4/82] and more",
        "Name DOB School\nfirst of\n[23/09/2014] primary\ny [14/07/2012] none",
        "Quote CRS [4417023], R.C. [88213-4] and sections 5 and 6, [90817263].",
        "Filed [Quillfeather]_lease.pdf under [QUILLFEATHER], for [quillfeather]'s son.",
    ],
)
def test_identifiers_go_and_the_words_around_them_stay(replace, marked):
    result = replace(re.sub(r"[][]", "", marked))
    pieces = re.split(r"\[(.*?)]", marked)
    match = re.fullmatch("(.+?)".join(map(re.escape, pieces[::2])), result)
    assert match, result
    assert not set(match.groups()) & set(pieces[1::2]), result


@pytest.mark.parametrize(
    "text",
    [
        "See Roe v. Wade, 410 U.S. 113, 120 (1973). Under Roe that is settled.",
        "Miranda v. Arizona, 384 U.S. 436, requires it, and so does 42 U.S.C. § 12101.",
        "She moves under Fed. R. Civ. P. 56(c) and 755 ILCS 5/18-3, citing lines 14:2-15:9.",
        "No Miranda warning was given before the Terry stop.",
        "Hill v Chief Constable [1989] AC 53 was cited in the Leeds County Court.",
        "The Sherman Act, section 10501, Rule 12(b)(6) and Directive 2004/38/EC apply in Texas.",
        "It cost 12 500 000 in 2019\u20132020: see id. at 1234\u201336 and §§ 1001\u20131005.",
        "We won 45250 GBP and CHF 48750, after an offer of 27500 and 12500 in damages.",
        "Under the home insurance policy: 250000 is the limit, and on account 25000 was paid.",
        "Executive Order 13769 and the order of 4 May apply. The case: 12/03/2021, claim: 12,500.",
        "She was born in hospital.\nHearing: 4 May 2021\nDOB: unknown\nDeadline: 17 June 2022",
        "Date of birth unknown\nHearing 4 May 2021",
        "Name Date of birth\nx unknown\nAddress Date of hearing\ny 4 May 2021",
        "See 735 ILCS 5/2-619, RCW 59.18.280, N.J.S.A. 46:8-21.1 and NRS 118A.242.",
        "It is in 29 CFR 1910.1200, Fla. Stat. 768.0755 and §§ 1950.5(b), 1942.4 and 17200.",
        "It was signed on 12Mar2024, served on 03APR2024 and heard on 7May24.",
        "Children Born Of The Marriage\nThey parted in about\nlate 4 May 2021 and then",
        "Name x DOB Unknown\nAdmitted 3 March 2021\nDischarged 5 May 2021",
        "It is in 20 ILCS 2630/5.2, HRS 521-44 and OAR 581-21-60.",
        "It is against public policy. RCW 49.60.180.",
        "That is not the policy. RCW 49.60.180.",
        "It must take into account RCW 26.09.187.",
        "See 18 U.S.C. 3161-3174 and CPLR 3211-3212.",
        "See 28 USC 2241-2255, 5 CCR 1002-31 and OAC 4123-3-09.",
        "It ran 01/04/2020-31/03/2025 and 3/1/2024\u20132/28/2025, at 1,250.00/month.",
        "On 17 April 2021, at 10:30, she paid $12,500.00 and £25000 for 2019-2020; due 04/17/2022.",
    ],
)
def test_authorities_dates_and_sums_stay(replace, text):
    assert replace(text) == text


@pytest.mark.parametrize("words", ["on or before", "after", "before 6 April 1951, namely on"])
def test_a_birth_that_follows_born_before_goes(replace, words):
    assert "17 March 1949" not in replace(f"She was born {words} 17 March 1949.")


def test_a_birth_after_something_else_goes(replace):
    assert "1936" not in replace("She was born after a long labour on 12 March 1936.")


def test_a_date_that_answers_a_question_about_a_birth_goes(replace):
    assert "1936" not in replace("What is her date of birth?", "It is 12/03/1936.")
    for question in "When was the deed signed?", "He was born here. When is the appeal due?":
        assert "1936" in replace(question, "It was 12/03/1936.")


def test_a_date_of_birth_without_spaces_keeps_nothing_of_itself(replace):
    assert re.fullmatch(r"DOB \d\d?(?!Mar)[A-Za-z]+(?!1936)\d{4}", replace("DOB 28Mar1936"))


def test_a_chronology_is_no_column_of_births(replace):
    later = "he left the home\n5 May 2021 she applied\n9 June 2021 it was heard"
    assert replace(f"Child Born\n3 March 2021 {later}").endswith(later)


def test_a_case_without_a_report_is_the_offices_own(replace):
    assert not re.search("Wade|Hill", replace("Hill v. Wade, 12 March 2021, was adjourned."))


def test_a_client_who_shares_a_cited_name_is_still_hidden(replace):
    result = replace("Mr Wade rang. Wade relies on Roe v. Wade, 410 U.S. 113.")
    assert re.fullmatch(r"Mr (?!Wade)(\w+) rang. \1 relies on Roe v. Wade, 410 U.S. 113.", result)


def test_one_person_has_one_surrogate_in_every_form(replace):
    note = "Orla Venkatrell rang on 555-201-8834. Ms Venkatrell (OV) is away."
    result = replace(note, "orla, O. VENKATRELL, (555) 201 8834")
    given, surname, phone = re.match(r"(\w+) (\w+) rang on ([\d-]+)", result).groups()
    assert (given, surname) != ("Orla", "Venkatrell")
    assert result.endswith(
        f"Ms {surname} ({given[0]}{surname[0]}) is away.|{given.lower()}, {given[0]}. "
        f"{surname.upper()}, ({phone[:3]}) {phone[4:7]} {phone[8:]}"
    )


def test_a_surrogate_depends_on_the_key_and_not_on_the_name(replace):
    names = ["Orla Venkatrell", "Tobias Hill", "Zyx Miranda Quillfeather-Wade"]
    results = {replace(f"We met {name} today.") for name in names}
    assert len(results) == 1
    assert replace(f"We met {names[0]} today.", key=b"other") not in results


def test_a_name_that_is_also_a_word_leaves_the_word(replace):
    assert re.fullmatch(r"Ask (?!Hill)\w+ about the hill.", replace("Ask Hill about the hill."))


def test_a_name_that_is_also_a_month_leaves_the_dates(replace):
    result = replace("We saw Mrs May on May 4 and 6 May, and will again in May.")
    assert re.fullmatch(r"We saw Mrs (?!May)\w+ on May 4 and 6 May, and will again in May.", result)


def test_a_name_found_in_other_documents_is_found_where_the_detector_misses_it(replace):
    assert replace("On Monday ring venkatrell") == "On Monday ring venkatrell"
    assert "venkatrell" not in replace("On Monday ring venkatrell", others=["Venkatrell rang."])


def test_the_list_adds_what_nothing_else_finds(replace):
    text = "page rang about the page that okwu sent to blue sky bakery"
    assert replace(text) == text
    result = replace(text, listed=["Page, Jo", "Ada Okwu", "Blue Sky Bakery"])
    pattern = r"(?!page)\w+ rang about the page that (?!okwu)\w+ sent to (?!blue)\w+ bakery"
    assert re.fullmatch(pattern, result)


@pytest.mark.parametrize("name", ["Ada Okwu", "An Do", "Mark Justice", "AN DO"])
@pytest.mark.parametrize("text", ["Name: {}\nSort Code: none", "The {} Employment Tribunal claim"])
def test_a_listed_name_goes_whatever_it_resembles_or_stands_beside(replace, name, text):
    assert set(name.split()).isdisjoint(replace(text.format(name), listed=[name]).split())


@pytest.mark.parametrize(
    ("listed", "marked"),
    [
        ("Tom Brady", "The boy was excluded under [Brady], who ran the school."),
        ("Terry Okwu", "We told [Terry] stop calling."),
        ("Ada Okwu", "We saw [Okwu]. Code is on the door."),
        ("Ada Okwu", "It is exhibit [Okwu]-1."),
        ("Jo Page", "10:00 [Page] County Court hearing"),
        ("Jo King", "[King] rang about King v. Burwell, 576 U.S. 473."),
        ("Okwu", "It was upheld in [Okwu] v Acme (2020) EWCA Civ 12."),
        ("April Okwu", "It was paid on day 2 [April Okwu] says."),
        ("Sam Washington", "It is for [Washington] to sign."),
    ],
)
def test_no_term_or_court_shields_a_listed_name(replace, listed, marked):
    before, name, after = re.split(r"[][]", marked)
    pattern = rf"{re.escape(before)}(?!{name.split()[0]})[\w ]+{re.escape(after)}"
    assert re.fullmatch(pattern, replace(before + name + after, listed=[listed]))


def test_a_family_takes_the_surrogate_of_its_name(replace):
    result = replace(
        "We met Martin King. The Kings owe rent, as the kings did.", listed=["Martin King"]
    )
    assert re.fullmatch(r"We met \w+ (?!King)(\w+). The \1e?s owe rent, as the kings did.", result)
    assert "Fox" not in replace("It is the Foxes' house.", listed=["Jo Fox"])
    assert "Hill" not in replace("Mr Hill rang. The Hills owe rent.")
    assert "the Wills" in replace("Mr Will signed the Wills.")
    assert replace("Pages 3 and 4 are lost.", listed=["Jo Page"]) == "Pages 3 and 4 are lost."


def test_a_contracts_terms_are_no_families(replace):
    text = "It shall use the Marks only on the Goods, and on the Pages."
    assert replace(text, listed=["Mark Evans", "John Good", "Ann Page"]) == text
    assert replace("Tim Baker read the Times.").endswith("the Times.")
    assert replace("Grant Hill applied for the Grants.").endswith("the Grants.")
    assert replace("Ms Park rang the Parks Department.").endswith("the Parks Department.")
    assert "Page" not in replace("We met Ann Page. The Pages owe rent.", listed=["Ann Page"])
    assert "King" not in replace("The Kings owe rent.", listed=["Martin King"])


def test_a_transcripts_speakers_are_no_initials(replace):
    result = replace("Q. Who drove?\nA. Orla Venkatrell.\n3 Q. Tobias said so? A. Tobias did.")
    assert re.fullmatch(r"Q. Who drove\?\nA. \w+ \w+.\n3 Q. (\w+) said so\? A. \1 did.", result)
    assert "Orla" not in result and "Tobias" not in result


@pytest.mark.parametrize("name", ["Lord", "Justice", "Friday", "To", "March"])
def test_a_listed_surname_that_is_seldom_a_name_goes_after_a_title_or_before_a_comma(replace, name):
    listed = [f"Denise {name}"]
    assert name not in replace(
        f"We wrote to Ms. {name} today.\nClient: {name}, Denise", listed=listed
    )
    text = "It is to be heard on 4 March 2021, a friday, in the interests of justice."
    assert replace(text, listed=listed) == text


@pytest.mark.parametrize("name", ["Friday", "Her", "May", "Lord", "Will"])
@pytest.mark.parametrize("line", ["Denise {}", "{}, Denise", "Denis {} Jr", "{}"])
def test_a_listed_surname_that_is_seldom_a_name_goes_alone(replace, name, line):
    for text in "The deposit is owed to {}.", "{} rang.", "x\t{}\t250", "we saw ms {} today":
        written = name.lower() if text.islower() and "ms" in text else name
        assert written not in replace(text.format(written), listed=[line.format(name)])


def test_a_listed_firm_or_council_leaves_the_law_its_words(replace):
    text = "The Human Rights Act applies in the Leeds County Court and the Central Family Court."
    listed = ["Human Rights Watch", "Kent County Council", "Family Dollar"]
    assert replace(text, listed=listed) == text


@pytest.mark.parametrize("body", ["County Court", "Employment Tribunal", "Equality Act"])
@pytest.mark.parametrize(
    "name",
    ["Maria Gonzalez", "Priya Raghunathan", "Ana de Souza", "Ann T. Jordan", "Mark Green"],
)
def test_a_full_name_before_an_institution_goes(replace, name, body):
    result = replace(f"10:00 {name} {body} hearing")
    assert re.fullmatch(rf"10:00 .+ {body} hearing", result)
    assert set(name.split()).isdisjoint(result.split())


def test_a_title_shows_that_the_word_before_a_court_is_a_name(replace):
    assert "Gonzalez" not in replace("10:00 Mrs Gonzalez County Court hearing")


@pytest.mark.parametrize(
    "foreign",
    [
        "El cliente no ha pagado la renta desde marzo. ",
        "Herr Brandt hat die Miete seit März nicht bezahlt. ",
        "王伟先生昨天签署了租赁合同。\n",
    ],
)
def test_foreign_sentences_are_found_and_shorthand_is_not(foreign):
    shorthand = "adv cl re hrg, f/u w/ oc abt depo sched nxt wk"
    kept = english_lines([f"She wrote this. {foreign}{shorthand}"])
    assert kept == [f"She wrote this. {shorthand}"]
