"""Lists of words: which are ordinary, which are known names, and which a law office needs kept."""

import pkgutil
import re
import unicodedata
from functools import cache, lru_cache
from importlib import import_module
from importlib.resources import files

from faker.providers import person

WORD = re.compile(r"(?:[^\W\d_][\u0300-\u036f\xad]*)+")
# Letters with digits, but no ordinal or sum.
CODE = re.compile(r"(?<![\w$£€.])(?!\d+(?i:st|nd|rd|th)?\b)(?=[^\W\d]*\d)\w+")
SPELLING_GAP = re.compile(r" ?[-\u2010-\u2013] ?|,? ")  # between the letters of a name
LAST_WORD = re.compile(r"(\w+)\.?\s$")


def word_set(words: str) -> frozenset[str]:
    return frozenset(words.split())


MEN = word_set("mr sir lord mister messrs")
WOMEN = word_set("mrs ms miss dame lady madam mme")
TITLES = (
    MEN
    | WOMEN
    | word_set("""
    mx dr prof professor rev hon judge justice hhj dj det detective sgt sergeant officer ofc pc
    constable inspector insp lt capt atty attorney counsel cllr nurse pastor president ambassador
    warden foreman
""")
)
# Plurals of names, which a contract writes with a capital.
DEFINED_TERMS = word_set("""
    banks bills bonds books cases commons courts days deeds fees fields goods grants houses lands
    laws lords marks masters pages parks plans posts prices rights rules services stocks streets
    terms wards works
""")
# Before any other "of", such a word may be a family: the Wards of Leeds.
TERMS_WITH_OF = frozenset(
    f"{term} of {each}"
    for term, what in {
        "bills": "costs exchange lading quantities sale",
        "courts": "appeal appeals justice",
        "houses": "parliament",
        "wards": "court",
    }.items()
    for each in what.split()
)
MONTHS = word_set("""
    january february march april may june july august september october november december jan feb
    mar apr jun jul aug sep sept oct nov dec
""")
ALWAYS_CAPITAL = word_set("i monday tuesday wednesday thursday friday saturday sunday")
DETERMINERS = word_set("the a an his her their its my our your this any no each per")
ROLES = word_set("""
    cl clt client husband wife spouse ex son daughter dau mother mom mum father dad brother bro
    sister sis aunt uncle niece nephew cousin friend neighbor neighbour coworker boss manager mgr
    owner landlord ll tenant witness adj oc gal dear hi hello thanks attn cc named called supervisor
    clerk paralegal secretary assistant broker caregiver partner
""")
PLACE_WORDS = word_set("in at of near from to")
PARTICLES = word_set(
    "al el bin ibn da de del della der den di dos du la le mac st ten ter van von o d"
)
SHORTHAND_OR_NAME = word_set("ada cal da fu gal hoa mo po sol")
# Notes open with these, and the detector is apt to take one for the start of the name after it.
VERBS = word_set("""
    advised ask asked call called chased email emailed invoice meet met phone phoned rang ring rung
    saw see seen sent spoke tell text texted told wrote
""")
ONLY_SURNAMES = word_set("call constable foreman judge lord nurse pastor ring sergeant warden")
# No name, whatever the detector says.
NEVER = (
    DETERMINERS
    | PLACE_WORDS
    | TITLES
    | VERBS
    | word_set("""
    and or but if as by for on with is was are were be been has had have not it we you they she him
    them that who what when which there re v vs cc bcc attn dear hi hello thanks regards esq jr sr
    qc kc et etc aka nee dob am pm asap eod fyi tbc tbd ok pls plz thx monday tuesday wednesday
    thursday friday saturday mon tue tues wed thu thur thurs fri applicant applicants appellant
    appellee claimant client clients complainant counsel defendant defendants petitioner plaintiff
    plaintiffs respondent landlord tenant employer employee executor executrix testator trustee
    agent government commission registrar prosecutor witness cl clt clnt def deft pltf plt pl resp
    opp oc ll tt tc vm lm lvm ltr msg mtg mtn appt hrg conf depo dep disco rogs rfp rfa msj tro poa
    lpa nda adv advd recd rcvd sched atty para adj ins dx tx rx hx pt yr yrs wk wks mos hr hrs mins
    approx acct ref tel ph w b c ex dv dui dwi cs pd ausa hr ceo cfo llc llp ltd inc plc corp co rd
    ave blvd hwy apt abt bro sis dau mgr er ee alj ime bac wc accts agmt bc biz cant codef cpa gf gp
    liab maint med rec recs rep stmt svc tmrw clm ct
""")
)
# Ordinary words that, with no article before them, are more likely someone's name.
MOSTLY_NAMES = word_set("""
    baker banks barber bell bishop booth brooks brown burns bush butler carpenter chase cook cooper
    crane dean drew duke earl farmer fields fisher ford foster fox frost grace graves gray green
    grey hall hill hunt hunter jack joy king knight lamb lane marsh mason miller mills moss parks
    porter reed rice robin rose savage stone walker ward waters wells wolf wood woods young
""")
LEGAL = word_set("""
    abatement acquittal adjourn adjournment affiant affidavit alibi alimony amicus annulment
    appellees arraign arraignment arrears assignee assumpsit averment bailee bailiff bailment
    barrister bequest biometrics bodycam bona cassation caveat certiorari chancery chattel codicil
    commonwealth conveyance conveyancing corpus counterclaim coworker curiae dashcam decedent
    demurrer deponent dicta dictum disbursement easement ejectment encumbrance escrow estoppel evict
    expunge expungement facie facto felon fide fiduciary foreclose forfeiture freehold garnish
    garnishee garnishment grantee grantor guarantor guardianship habeas hearsay indemnity injunctive
    interlocutory interrogatories intestacy intestate joinder judicata jure laches larceny leasehold
    lessee lessor libel lien limine lis litem litigant malpractice mandamus mediator mens mortgagee
    mortgagor nisi nolo noncompete notary novo overpayment paralegal parol parte paternity payslip
    payslips paystub paystubs pendens perjury pleading postmaster prima probate quash quitclaim rea
    recuse redline redundancy remand replevin res rescind rescission retainer severance sine sublet
    subrogation subtenant supra surety surrogacy tenancy testamentary timeshare tort tortious
    trespass venire vires voicemail voir waive writ
    absentia arguendo contendere conveniens decisis delicto ejusdem estop fortiori generis initio
    ipso loquitur meruit mutandis mutatis nunc obiter parentis pauperis pendente personam
    proferentem prosequi respondeat scienter sponte stirpes volenti
""")
COMPANY_FORMS = word_set(
    "ltd limited llc llp lp inc incorporated plc corp corporation co gmbh pllc"
)
# These say what a firm does, and not which firm it is.
TRADES = COMPANY_FORMS | word_set("""
    agency airlines apartments associates association auto bakery bank brothers bros builders
    building cafe capital care center centre church clinic club college company construction
    consulting contractors credit dental development electric energy engineering enterprises estates
    farm farms finance financial firm foods foundation freight fund garage group haulage health
    healthcare holdings homes hospital hotel housing industries insurance international investments
    law legal lettings logistics management manufacturing media medical mortgage motors mutual
    partners pharmacy plumbing properties property railroad railway realty restaurant retail roofing
    school services society solicitors solutions sons staffing steel stores supply systems
    technologies trading transport trucking trust union university works
""")
PUBLIC_BODIES = word_set("""
    administration appeal appeals army assembly assize assizes authority board borough bureau
    cabinet chamber circuit city commission commissioner commissioners committee commons congress
    constabulary convention council county court courts crown department directorate district
    division embassy federal forces gazette gendarmerie government governor headquarters
    inspectorate judicial kingdom lords magistrates minister ministry municipal municipality nations
    navy office ombudsman parliament police prison prosecution prosecutor prosecutors province
    public registry republic revenue secretary senate sheriff state states supreme treasury tribunal
""")
PUBLIC_NAMES = word_set("""
    acas adea aedpa atf bia cafcass cbp ccj cfr cobra cplr cpr cps daca dcfs dea dhs dmv doj dol
    dvla dwp echr eeoc eoir epa erisa eu fbi fca fcra fda fdcpa fdic fema flsa fmla foia frcp ftc
    gdpr hipaa hmcts hmrc hud ice ico irs medicaid medicare nato nhs nlrb osha qdro rico sec sra ssa
    ssdi ssi ssn tupe ucc uk un us usa usc uscis usps va vat vawa english british american french
    german spanish european britain england scotland wales america europe god christmas easter
    internet covid iban bic pdf
""")
CITIES = word_set("""
    amsterdam angeles ankara athens atlanta baltimore beijing belfast berlin birmingham boston
    bristol brooklyn brussels cardiff chicago columbia dallas delhi denver detroit dublin edinburgh
    glasgow houston istanbul leeds liverpool london los madrid manchester manhattan melbourne miami
    moscow orleans paris philadelphia phoenix pittsburgh rome san seattle stockholm strasbourg
    sydney tokyo toronto vegas vienna warsaw
""")
ENGLISH = ("en_US", "en_GB")


@lru_cache(maxsize=2**16)
def fold(word: str) -> str:
    """The same for every way to write a word: without case, accents or soft hyphens."""
    letters = unicodedata.normalize("NFKD", word.casefold())
    plain = "".join(c for c in letters if c.isalnum())
    return plain.translate(str.maketrans("\u0131łøđ", "ilod"))


def keys_of(text: str) -> tuple[str, ...]:
    return tuple(map(fold, WORD.findall(text)))


def word_before(text: str, at: int) -> str:
    match = LAST_WORD.search(text, max(0, at - 12), at)
    return fold(match[1]) if match else ""


def is_common(key: str) -> bool:
    """Whether a folded word is ordinary English. It may be a name too, as Hill is."""
    return len(key) == 1 or key in _common()


def is_known_name(key: str) -> bool:
    """An ordinary word must be a name in English: nearly any is one in some language."""
    return key in SHORTHAND_OR_NAME or key in names_of(ENGLISH if is_common(key) else None)


def is_compound(text: str) -> bool:
    """Whether ordinary words have run together, as in riskLevel. In JohnSmith they are a name."""
    parts = [fold(each) for each in re.split(r"_|(?<=[a-z])(?=[A-Z])", text)]
    are_plain = all(
        is_common(x) or (len(x) <= 4 and not is_known_name(x)) for x in {*parts} - {"max"}
    )
    are_names = (is_known_name(each) or each in PARTICLES for each in parts)
    return len(parts) > 1 and min(map(len, parts)) > 1 and are_plain and not all(are_names)


def is_verb(key: str) -> bool:
    """Whether it has a regular past tense among the ordinary words."""
    return is_common(re.sub("e$", "", re.sub("(?<![aeou])y$", "i", key)) + "ed")


def singulars(key: str) -> list[str]:
    endings = ("s", "es") if key.endswith(("ses", "xes", "zes", "ches", "shes")) else ("s",)
    return [key.removesuffix(ending) for ending in endings if key.endswith(ending)]


def is_latin(key: str) -> bool:
    return len(key) < 2 or key.isascii() or any(letter < "\u0250" for letter in key)


def names_in(locale: str, kind: str) -> list[str]:
    provider = import_module(f"{person.__name__}.{locale}").Provider
    names = getattr(provider, kind, ())
    return [] if isinstance(names, property) else sorted(set(names))


@cache
def regions() -> frozenset[str]:
    """The words in the names of countries, American states and large cities."""
    from faker.providers.address.en_US import Provider

    names = WORD.findall(" ".join([*Provider.countries, *Provider.states]))
    return frozenset(map(fold, names)) | CITIES


@cache
def _common() -> frozenset[str]:
    lines = files(__package__).joinpath("common_words.txt").read_text("utf-8").splitlines()
    listed = word_set(" ".join(line for line in lines if not line.startswith("#")))
    return (
        listed | LEGAL | NEVER | TRADES | PUBLIC_BODIES | PUBLIC_NAMES | MONTHS | SHORTHAND_OR_NAME
    )


@cache
def names_of(locales: tuple[str, ...] | None) -> frozenset[str]:
    locales = locales or tuple(module.name for module in pkgutil.iter_modules(person.__path__))
    kinds = ("first_names", "last_names", "unisex_last_names")
    names = (name for locale in locales for kind in kinds for name in names_in(locale, kind))
    return frozenset(fold(name) for name in names if len(name) > 2 and name[0] < "\u0250")
