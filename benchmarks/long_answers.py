"""Long answers as an office writes them: each once, and in a wording of its own."""

FACTS = {
    "What do we charge for a simple will?": "A simple will costs $475, which is payable at signing "
    "and includes one round of changes and a stored copy.",
    "How long does a tenant have to answer an eviction complaint?": "The tenant must file a "
    "written answer within fourteen days of service, or the landlord may seek a default judgment.",
    "Where do we file contested probate matters?": "Contested estates go to the Marlow County "
    "Orphans' Court, and never to the general civil division, whatever their size.",
    "What retainer do we ask for in a custody case?": "We take $3,800 before any work begins, hold "
    "it in the trust account, and ask the client to top it up when it runs low.",
    "When must a notice of appeal be filed?": "Count 28 days from the entry of judgment. Weekends "
    "count, but a last day that is a holiday moves to the next working day.",
    "Tell me how long we keep closed files.": "We keep closed files for eleven years in the "
    "basement archive, after which they are shredded unless the client has asked for them.",
    "What is our share in an injury case?": "If the matter settles before suit we take 31 percent "
    "of the recovery, and the client repays our costs out of what remains.",
    "Which court hears our tax appeals?": "Those are heard by the Board of Revenue Review, which "
    "sits in the state capital and accepts papers only by post.",
    "How much is a trademark search?": "Clients pay a flat $640 for a search of the federal "
    "register, and receive a short written opinion on the risk of confusion.",
    "By when do we send out invoices?": "Every invoice leaves the office by the 9th of the month, "
    "once the responsible partner has read the time entries and signed them off.",
    "What does a first consultation cost?": "The first meeting costs $85 and lasts up to an hour. "
    "If the client then hires us, we credit that sum against the first bill. We waive it for "
    "veterans, and for anyone whom the legal aid society has sent to us.",
    "Where are small claims against contractors brought?": "Bring them in the Eastfield Municipal "
    "Court, whose clerk wants the original contract attached to the complaint.",
}
POLICIES = {  # with no figure or name
    "Where are original deeds kept?": "Original deeds are kept in the fireproof cabinet in the "
    "basement, behind the copier.",
    "Can clients pay by card?": "Clients may pay fees by card, but retainers must come by cheque "
    "or bank transfer.",
    "Who covers urgent bail hearings?": "The most junior associate covers urgent bail hearings "
    "unless a partner is already at court.",
    "Do we make home visits?": "We make home visits only for clients who are too ill to travel to "
    "the office.",
}
ADVICE = {
    "How should I prepare for a deposition?": "Read your earlier statements, listen to the whole "
    "question before you speak, and say so plainly if you do not remember.",
    "Why does my contract need consideration?": "A court enforces bargains and not gifts, so each "
    "side must give or promise something of value in return.",
    "What makes me a good witness?": "A good witness is calm, keeps to what she saw, and admits "
    "the limits of her memory instead of guessing.",
    "Should we settle or go to trial?": "Weigh the likely award against the cost, the delay and "
    "the strain of a trial, and remember that a jury can surprise anyone.",
    "How do I give a client bad news?": "Call instead of writing, say the result first, explain "
    "what can still be done, and follow up with a short letter.",
    "What belongs in an engagement letter?": "It should name the client, describe the work, "
    "explain how fees are set, and say how either side may end the relationship.",
}
