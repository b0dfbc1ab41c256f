#include "core/forward/live.h"

#include <ranges>

namespace emberline {

using namespace std::chrono_literals;

namespace {

// A console stamps no further ahead of its slots than this.
constexpr int unsent_max = 3;
// For this long after a piece starts here, this node repeats it as a forwarder would.
constexpr Duration originating_time = 400ms;
// A fresh piece, or an answer to a plea, is worth more than this, and goes at any price.
constexpr float urgent_value = 6;

// A node that its neighbours have been ahead of for this long may not be heard by them. A few others nearby
// will be as hungry.
constexpr Duration unserved_time = 1500ms;
constexpr std::size_t rival_pleaders = 3;
constexpr std::size_t consoles_per_rival = 4;  // few at a post go unheard at the same time

constexpr std::size_t in_flight_max = 4;  // parcels, at light load
constexpr Duration deafness = 500ms;
constexpr float never_silent_rate = 7;  // from this load on, the air is never quiet for that long
constexpr Duration mending_time = 600ms;
// Under load a lagging neighbour could solve nothing while more batches kept being mixed together.
constexpr int mixed_span_max = 2;
constexpr int round_span_max = 7;  // as many batches as wait for one round
constexpr int marks_bits_min = 70;
// A node far short of a batch needs a long recipe to pass anything on, and marks can wait until it is not.
constexpr int heavy_marks_bits_min = 24;

std::span<const Term> span_of(const auto& terms) {
    return {terms.data(), terms.size()};
}

// A batch that looks solved may lack a piece that no recipe has named, so some reports still list those.
constexpr double pass_over_chance = 0.7;
constexpr double pass_over_all_chance = 0.85;

// Where a report of many open batches may start. A console that was silent keeps a node's holding at
// batches that it has solved, and only a parcel in a much later one can move it on.
std::optional<Batch> past_solved(const Stock::Shelves& shelves, Batch first_open, Random& random) {
    const auto first = shelves.lower_bound(first_open);
    const auto solved =
        std::find_if(first, shelves.end() - (ranks_max - 1),
                     [](const auto& shelf) { return shelf.second.rank < shelf.second.width; }) -
        first;
    if (solved == 0 || !random.chance(pass_over_chance)) {
        return std::nullopt;
    }
    return first[random.chance(pass_over_all_chance) ? solved : 1 + static_cast<int>(random.below(solved))]
        .first;
}

}  // namespace

Live::Live(const TransportContext& context, Neighbours& neighbours, Seed seed)
    : order_(context.order),
      neighbours_(neighbours),
      console_(context.config.role == Role::console),
      random_(seed),
      marks_(order_),
      gauge_(context, neighbours, shortfall_),
      pricing_(context.now, order_, neighbours, marks_, gauge_.tempo()),
      admission_(context.now),
      courier_(context, neighbours, stock_, gauge_.tempo(), random_.split()),
      calls_(random_.split()),
      view_(order_.lineup().number),
      originating_until_(context.now) {}

void Live::follow_view() {
    const Lineup& lineup = order_.lineup();
    if (lineup.number == view_) {
        return;
    }
    if (lineup.number == view_ + 1) {
        stock_.void_lanes(lineup.lanes_changed, lineup.start);
    } else {
        stock_ = {};  // any lane may have changed hands in the views between
    }
    courier_.on_view_change();
    view_ = lineup.number;
    shortfall_.reset();
    marks_.reset();
    calls_.reset();
}

void Live::count_pieces(Instant now, int pieces, bool own) {
    for (int piece = 0; piece < pieces; ++piece) {
        neighbours_.count_piece();
    }
    pricing_.earn(now, pieces);
    gauge_.count(now, pieces, own);
}

void Live::follow_order(Instant now, Slot slot) {
    order_.settle(now, slot);
    follow_view();
    for (const Parcel& parcel : order_.take_released()) {
        flood(now, parcel);
    }
    shortfall_.update(now, stock_, order_.marks(), order_.backlog(), forwarder_);
}

void Live::flood(Instant now, const Parcel& parcel) {
    std::vector<Parcel> completed;
    const int pieces = stock_.add(now, parcel, completed);
    for (Parcel& other : completed) {
        order_.hear_parcel(std::move(other));
    }
    count_pieces(now, pieces, true);
    admission_.note_stamped(pieces);
    unsent_.insert(unsent_.end(), pieces, batch_of(parcel.stamp));
}

void Live::note_noise(Instant now) {
    shortfall_.hear_noise(now);
}

// Past the last lane, if this node is no source.
Lane Live::own_lane() const {
    const auto& lanes = order_.lineup().lanes;
    return std::ranges::find(lanes, neighbours_.self()) - lanes.begin();
}

void Live::admit(Instant now, Slot slot) {
    const bool waits_for_slots = std::ssize(unsent_) >= unsent_max;
    note_backlog(now, slot);
    if (!waits_for_slots && admission_.admit(now, slot, own_lane())) {
        order_.stamp_one(now);
    }
}

void Live::note_frame(const Neighbours::Heard& heard) {
    admission_.note_frame();
    if (heard.is_new) {
        beliefs_.forget(heard.index);
        courier_.routes().forget(heard.index);
    }
    const auto& hello = neighbours_.table()[heard.index].hello;
    pricing_.budget().pay(heard.frames, hello ? hello->links.size() : neighbours_.count());
}

bool Live::hear(Instant now, Incoming& frame) {
    BitReader& in = frame.body;
    const Report report = read_report(in, frame.origin, frame.head.frontier_parcels);
    const RecipeTerms terms = in.flag() ? read_recipe(in, frame.origin) : RecipeTerms{};
    const MarkList marks = read_marks(in, frame.origin, report, order_.lineup());
    const ByteView symbol = in.rest();
    if (!in.ok() || symbol.size() > piece_symbol_bytes) {
        return false;
    }

    heard_ = now;
    std::vector<Parcel> parcels;
    if (stock_.add(now, span_of(terms), symbol, parcels)) {
        count_pieces(now, 1, false);
        shortfall_.note_progress();
        const bool is_oldest =
            PieceName::of(terms.front().column).batch <= batch_of(order_.marks().holding.through + 1);
        // Under heavy load a leap to a checkpoint costs far more than waiting to be served.
        progressed_ = is_oldest || gauge_.is_heavy() || neighbours_.spills();
    }
    for (Parcel& parcel : parcels) {
        order_.hear_parcel(std::move(parcel));
    }
    order_.hear_tally(report.frontier);
    order_.hear_tally(report.holding);
    if (marks.base > order_.marks().holding.through) {
        follow_order(now, frame.origin.slot);  // the tallies may let us count as far as the base
        if (view_ != frame.origin.view) {
            return true;
        }
    }
    marks_.hear(report, marks);
    hear_standing(now, frame, report, marks);
    if (report.frontier.parcels > order_.marks().frontier.parcels) {
        follow_order(now, frame.origin.slot);
        if (view_ != frame.origin.view) {
            return true;
        }
    }
    pricing_.hear_frontier(frame.heard.index, report.frontier.parcels);

    pricing_.budget().hear_debt(report.debt);
    admission_.hear_backlog(frame.origin.slot, report.backlog);
    beliefs_.hear_report(now, frame.heard.index, report, span_of(terms), stock_, gauge_.is_heavy());
    beliefs_.compare_outlines(frame.heard.index, report, frame.origin.slot, stock_, order_.marks().holding);
    shortfall_.hear_report(now, report, stock_, order_.marks());
    if (!terms.empty()) {
        const BatchRange batches{PieceName::of(terms.front().column).batch,
                                 PieceName::of(terms.back().column).batch};
        beliefs_.expect_heard(neighbours_, frame.heard.index, batches, stock_,
                              gauge_.is_heavy() ? std::optional{frame.origin.slot} : std::nullopt);
    }
    return true;
}

// What a report shows of who hears this node, and of whom it needs to hear.
void Live::hear_standing(Instant now, const Incoming& frame, const Report& report, const MarkList& marks) {
    if (neighbours_.table()[frame.heard.index].is_forwarder()) {
        calls_.hear_forwarder(frame.origin.slot, report.holding, order_.marks().holding);
    }
    // More than a batch ahead, so it is no part of the same pocket.
    if (shortfall_.behind_for(now) > unserved_time &&
        report.first_open() > batch_of(order_.marks().holding.through + 1) + 1) {
        neighbours_.note_supplier(frame.heard.index);
    }
    if (const std::size_t lane = console_ ? own_lane() : consoles_max; lane < marks.sources.size()) {
        calls_.hear_echo(std::max(report.holding.through, marks.sources[lane].value_or(Mark{}).clock));
    }
}

void Live::note_backlog(Instant now, Slot slot) {
    const Stamp frontier = order_.marks().frontier.through;
    // In pieces, where that is more than in parcels.
    const auto backlog = std::max<std::uint64_t>(order_.backlog(), stock_.width_after(batch_of(frontier)));
    admission_.note_progress(slot, {backlog, (slot - frontier) * stamp_tick, gauge_.tempo().quick_rate(now),
                                    neighbours_.spills()});
    gauge_.note_worst_backlog(admission_.worst_backlog(slot));
}

// A frame that is leaving anyway may as well mend the recent lacks that nobody has reported.
std::optional<BatchRange> Live::widened(Instant now, std::optional<BatchRange> needed) const {
    const int light_span_max = in_rounds_ ? round_span_max : mixed_span_max;
    const int span_max = gauge_.is_heavy() ? 1 : light_span_max;
    std::optional<BatchRange> batches = needed;
    for (const auto& [batch, shelf] : stock_.shelves() | std::views::reverse) {
        const BatchRange wider =
            batches ? BatchRange{std::min(batch, batches->first), std::max(batch, batches->last)}
                    : BatchRange{batch, batch};
        if ((now - shelf.touched < mending_time ||
             (in_rounds_ && now - shelf.passed.value_or(now) < mending_time)) &&
            wider.last - wider.first < span_max) {
            batches = wider;
        }
    }
    return batches;
}

void Live::tend(Instant now, Slot slot) {
    const Marks& marks = order_.marks();
    const auto patience = courier_.patience();
    const auto waiting = stock_.oldest_after(marks.frontier.through);
    // A node that is being starved measures a light load, but the counts tell it otherwise.
    const bool is_starved = order_.backlog() > stock_.parcels_after(marks.frontier.through) + in_flight_max;
    in_rounds_ = patience && !is_starved && !courier_.has_failed(slot);
    const Duration until_stable =
        in_rounds_ ? *patience - (slot - waiting.value_or(slot)) * stamp_tick : Duration{};
    shortfall_.expect_stability(now + until_stable, in_rounds_ || !waiting);
    shortfall_.defer_until(now + (in_rounds_ ? courier_.until_outcome(slot) : Duration{}));
    stock_.retire(now, marks.frontier.through, neighbours_.spills());
    beliefs_.retire(stock_.floor());

    note_backlog(now, slot);
    if (console_) {
        admission_.note_marks(now, marks.sources);
    }
    gauge_.update(now, !patience && beliefs_.has_straggler(now), shortfall_.lag(stock_));
}

// A console mends its lost frames before it sends more, or with a long queue it never would.
std::optional<BatchRange> Live::lost_batch(Instant now) {
    const auto unshared = console_ ? beliefs_.oldest_unshared(now, neighbours_, stock_) : std::nullopt;
    if (unshared && (unsent_.empty() || *unshared < unsent_.front())) {
        return BatchRange{*unshared, *unshared};
    }
    return std::nullopt;
}

// What this node has failed to get across in its own slots, if anything.
std::optional<Live::Call> Live::unheard(Instant now, Slot slot) {
    if (is_light() || is_deaf_console(now)) {
        return std::nullopt;
    }
    if (const auto batch = calls_.withheld(slot)) {
        return Call{.batches = BatchRange{*batch, *batch}};
    }
    // Under heavy load, a console's newest pieces are nearly always on their way.
    if (const auto lost = gauge_.is_loaded(now) ? std::nullopt : lost_batch(now)) {
        return Call{.batches = lost};
    }
    if (console_ && own_lane() < order_.lineup().lanes.size() && calls_.is_unechoed(slot, stock_)) {
        return Call{.is_hello = true};
    }
    return shortfall_.behind_for(now) > unserved_time ? std::optional{Call{}} : std::nullopt;
}

void Live::plan_call(Slot slot, const Call& call) {
    const auto consoles = static_cast<std::size_t>(neighbours_.mobile_count());
    if (!call.batches && !call.is_hello) {
        calls_.plan(slot, rival_pleaders, neighbours_.count());
    } else {
        // The order waits for a console, so it gives way only to others of its kind.
        calls_.plan(slot, consoles / consoles_per_rival, console_ ? 2 * consoles + 1 : neighbours_.count());
    }
}

std::optional<Live::Call> Live::take_call(Instant now, Slot slot) {
    auto call = calls_.take_due(slot) ? unheard(now, slot) : std::nullopt;
    if (call && call->batches) {
        plan_call(slot, *call);
        call->is_hello = calls_.take_hello_turn();
    }
    return call;
}

// Nobody else can send what starts here, whatever the neighbours' ranks suggest.
std::optional<BatchRange> Live::own_batches(Instant now) {
    if (unsent_.empty()) {
        return std::nullopt;
    }
    originating_until_ = now + originating_time;
    const BatchRange own{unsent_.front(), unsent_.front()};
    // With more to come, mixing would chain each batch to the next, and none would be solved.
    return gauge_.is_heavy() || order_.can_stamp() ? own : widened(now, own);
}

std::optional<Live::Intent> Live::intent(Instant now, Slot slot, bool forwarder) {
    forwarder_ = forwarder;
    tend(now, slot);
    const bool heavy = gauge_.is_heavy();
    const Beliefs::Stance stance{.volunteers = forwarder || heavy || now < originating_until_,
                                 .heavy = heavy,
                                 .slot = slot,
                                 .frontier = order_.marks().frontier,
                                 .first_open = batch_of(order_.marks().holding.through + 1)};
    const Offer offer = beliefs_.best_offer(now, neighbours_, stock_, stance, random_);
    if (const auto call = unheard(now, slot)) {
        plan_call(slot, *call);
    }
    const auto lost = lost_batch(now);
    if (const auto own = lost ? lost : own_batches(now)) {
        return Intent{own, true};
    }
    if (gauge_.should_listen(now, pricing_.spoke())) {
        return std::nullopt;
    }
    const Pricing::Bid bid{
        .slot = slot,
        .symbol_value = offer.value,
        .price_min = gauge_.price_min(now),
        .newest_parcel = stock_.newest_stamp(),
        .forwarder = forwarder,
        .has_own_marks = console_ || std::ranges::count(order_.lineup().seats, neighbours_.self()) > 0,
        .in_rounds = in_rounds_,
        .announces = courier_.is_announcing(slot),
        .stuck = shortfall_.is_stuck(now)};
    const bool urgent = offer.value >= urgent_value;
    if (pricing_.is_worth_sending(now, bid) || heavy || urgent || shortfall_.is_due(now)) {
        return Intent{heavy && offer.batches ? offer.batches : widened(now, offer.batches), urgent};
    }
    return std::nullopt;
}

Report Live::report(Instant now, Slot slot) {
    const Marks& marks = order_.marks();
    Report report{.frontier = marks.frontier,
                  .holding = marks.holding,
                  .backlog = admission_.worst_backlog(slot),
                  .plea = shortfall_.plead(now),
                  .debt = pricing_.budget().reported_debt(random_)};
    const Stock::Shelves& shelves = stock_.shelves();
    const auto open_batches =
        static_cast<std::size_t>(shelves.end() - shelves.lower_bound(report.first_open()));
    if (report.plea > 0 && open_batches > 0 && shortfall_.is_stuck(now)) {
        report.survey = std::max(next_survey_, report.first_open());
    } else if (report.plea == 0 && open_batches > ranks_max) {
        report.survey = past_solved(shelves, report.first_open(), random_);
    }
    for (auto shelf = shelves.lower_bound(report.first_listed()); shelf != shelves.end() && !report.is_full();
         ++shelf) {
        if (shelf->second.rank > 0) {
            const unsigned outline = report.is_pleading_survey() ? stock_.outline(shelf->first, slot) : 0;
            report.ranks.push_back({shelf->first, shelf->second.rank, outline});
        }
    }
    if (report.is_pleading_survey()) {
        next_survey_ = report.is_full() ? report.ranks.back().batch + 1 : 0;
        if (report.is_full()) {
            shortfall_.plead_on();
        }
    }
    return report;
}

// Under heavy load neighbours often lag this node's frontier, and could not count from there.
Stamp Live::count_base(Instant now) const {
    const Stamp frontier = order_.marks().frontier.through;
    const Stamp earlier = frontier - batch_stamps / 2;
    return gauge_.is_loaded(now) && earlier > order_.lineup().start && order_.count_at(0, earlier) ? earlier
                                                                                                   : frontier;
}

// It cannot mend what is lost of its parcels, and a trickle of marks would only put off its being dropped.
bool Live::is_deaf_console(Instant now) const {
    return console_ && now - heard_ > deafness && gauge_.tempo().steady_rate(now) > never_silent_rate;
}

Purpose Live::write_news(Instant now, const Origin& origin, std::optional<BatchRange> batches,
                         std::size_t bytes_max, BitWriter& out) {
    const Report news = report(now, origin.slot);
    write_report(out, origin, news);

    const std::size_t lineup_bits = order_.lineup().lanes.size() + order_.lineup().seats.size();
    const std::size_t reserved_bits = out.bit_count() + 8 * piece_symbol_bytes + lineup_bits +
                                      (gauge_.is_heavy() ? heavy_marks_bits_min : marks_bits_min);
    Combination mixed;
    if (batches && 8 * bytes_max > reserved_bits) {
        mixed = stock_.mix(origin, *batches, 8 * bytes_max - reserved_bits, random_);
    }
    while (!mixed.symbol.empty() && mixed.symbol.back() == 0) {
        mixed.symbol.pop_back();
    }
    out.flag(!mixed.terms.empty());
    if (!mixed.terms.empty()) {
        write_recipe(out, origin, span_of(mixed.terms));
        beliefs_.expect_mine_heard(neighbours_, *batches, stock_,
                                   gauge_.is_heavy() ? std::optional{origin.slot} : std::nullopt);
    }
    if (batches && !unsent_.empty() && batches->last >= unsent_.front()) {
        unsent_.pop_front();
    }

    // Whole counts need no common ground, so they go wherever there is room.
    const auto base = mixed.terms.empty() ? std::nullopt : std::optional{count_base(now)};
    const std::size_t end_bits = 8 * (bytes_max - mixed.symbol.size());
    const std::size_t room_bits = is_deaf_console(now) ? 0 : end_bits - std::min(end_bits, out.bit_count());
    write_marks(out, origin, news, marks_.choose(origin, news, base, room_bits));
    out.raw(mixed.symbol);

    beliefs_.expect_marks_heard(news.frontier.parcels);
    pricing_.note_spoken(now);
    if (!mixed.terms.empty()) {
        return Purpose::data;
    }
    return news.plea > 0 ? Purpose::request : Purpose::marks;
}

}  // namespace emberline
