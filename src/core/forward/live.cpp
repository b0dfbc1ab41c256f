#include "core/forward/live.h"

#include <ranges>

namespace emberline {

using namespace std::chrono_literals;

namespace {

// From this load on the weakest nodes need every slot. Below it, mixing batches is quicker and cheaper.
constexpr float heavy_rate = 25;
// A load that is still climbing may well get there, and falling behind at its start is slow to mend.
constexpr float surge_rate = 12;
constexpr float surge_ratio = 1.6F;
constexpr int surge_backlog = 56;
constexpr std::uint64_t heavy_backlog = 40;
// A node that is stuck catches up by other means, and must not hold back the consoles meanwhile.
constexpr Duration starving_time = 1s;
constexpr Duration stuck_time = 3s;
// While parcels wait, forwarders speak this often whatever the price, so no lost mark stops the order.
constexpr Duration trickle_gap = 2s;
// And once in this many pieces, so that their neighbours can tell that they live.
constexpr int silent_pieces_max = 5;
constexpr int unsent_max = 3;
constexpr Duration originating_time = 400ms;
constexpr float light_price = 6;
constexpr float last_chance_price = 1;
constexpr float first_frame_price = 4;
constexpr float leaf_share = 0.22F;
constexpr float urgent_value = 6;
constexpr std::uint64_t in_service_pieces = 12;

constexpr float news_min = 0.4F;
constexpr float stability_share = 0.3F;
constexpr Duration news_doubling = 25ms;

constexpr Duration mending_time = 800ms;
constexpr int light_span_max = 7;
constexpr int marks_bits_min = 70;
// A node far short of a batch needs a long recipe to pass anything on, and marks can wait until it is not.
constexpr int heavy_marks_bits_min = 24;
constexpr float hunger_memory_slots = 30;
constexpr float spill_rows_per_hunger = 2;  // rows come half as fast where frames spill
constexpr float rows_per_hunger = 4;
constexpr float console_slots = 6;  // more would starve its neighbours when a burst begins
constexpr float post_slots = 26;    // for all the consoles that stand together
constexpr float slots_per_own_rate = 0.7F;

std::span<const Term> span_of(const auto& terms) {
    return {terms.data(), terms.size()};
}

}  // namespace

Live::Live(const TransportContext& context, Neighbours& neighbours, Seed seed)
    : order_(context.order),
      neighbours_(neighbours),
      console_(context.config.role == Role::console),
      random_(seed),
      marks_(order_),
      budget_(context.now),
      admission_(context.now),
      tempo_(context.now),
      own_tempo_(context.now),
      courier_(context, neighbours, stock_, tempo_, random_.split()),
      view_(order_.lineup().number),
      spoke_(context.now),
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
}

void Live::count_pieces(Instant now, int pieces) {
    for (int piece = 0; piece < pieces; ++piece) {
        neighbours_.count_piece();
    }
    pieces_ += pieces;
    budget_.earn(now, pieces);
    tempo_.count(now, pieces);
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
    count_pieces(now, pieces);
    own_tempo_.count(now, console_ ? pieces : 0);
    admission_.note_stamped(pieces);
    unsent_.insert(unsent_.end(), pieces, batch_of(parcel.stamp));
}

void Live::note_noise(Instant now) {
    shortfall_.hear_noise(now);
}

void Live::admit(Instant now, Slot slot) {
    const bool waits_for_slots = std::ssize(unsent_) >= unsent_max;
    note_backlog(now, slot);
    const auto& lanes = order_.lineup().lanes;
    const Lane own_lane = std::ranges::find(lanes, neighbours_.self()) - lanes.begin();
    if (!waits_for_slots && admission_.admit(now, slot, own_lane)) {
        order_.stamp_one(now);
    }
}

void Live::note_frame(const Neighbours::Heard& heard) {
    if (heard.is_new) {
        beliefs_.forget(heard.index);
        courier_.routes().forget(heard.index);
    }
    const auto& hello = neighbours_.table()[heard.index].hello;
    budget_.pay(heard.frames, hello ? hello->links.size() : neighbours_.count());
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

    std::vector<Parcel> parcels;
    if (stock_.add(now, span_of(terms), symbol, parcels)) {
        count_pieces(now, 1);
        shortfall_.note_progress();
        const bool is_oldest =
            PieceName::of(terms.front().column).batch <= batch_of(order_.marks().holding.through + 1);
        // Under heavy load a leap to a checkpoint costs far more than waiting to be served.
        progressed_ = is_oldest || heavy_ || neighbours_.spills();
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
    marks_.hear(marks);
    if (report.frontier.parcels > order_.marks().frontier.parcels) {
        follow_order(now, frame.origin.slot);
        if (view_ != frame.origin.view) {
            return true;
        }
    }
    frontier_news_.hear(neighbours_, frame.heard.index, report.frontier.parcels,
                        order_.marks().frontier.parcels);

    admission_.hear_backlog(frame.origin.slot, report.backlog);
    beliefs_.hear_report(now, frame.heard.index, report, span_of(terms), stock_, heavy_);
    shortfall_.hear_report(now, report, stock_, order_.marks());
    if (!terms.empty()) {
        const BatchRange batches{PieceName::of(terms.front().column).batch,
                                 PieceName::of(terms.back().column).batch};
        beliefs_.expect_heard(neighbours_, frame.heard.index, batches, stock_,
                              heavy_ ? std::optional{frame.origin.slot} : std::nullopt);
    }
    return true;
}

void Live::note_backlog(Instant now, Slot slot) {
    const Stamp frontier = order_.marks().frontier.through;
    // In pieces, where that is more than in parcels.
    const auto backlog = std::max<std::uint64_t>(order_.backlog(), stock_.width_after(batch_of(frontier)));
    admission_.note_progress(
        slot, {backlog, (slot - frontier) * stamp_tick, tempo_.quick_rate(now), neighbours_.spills()});
    worst_backlog_ = admission_.worst_backlog(slot);
}

bool Live::is_heavy(Instant now) const {
    const float rate = tempo_.quick_rate(now);
    return rate >= heavy_rate || (rate >= surge_rate && worst_backlog_ >= surge_backlog) ||
           rate >= std::max(surge_rate, surge_ratio * tempo_.steady_rate(now)) ||
           (order_.backlog() >= heavy_backlog && shortfall_.stuck_for(now) < stuck_time);
}

// Everything that a console stamps must cross its first hop, in slots that it chose on a map that its own
// driving keeps making stale. So it owns spare ones, while the air has room for them.
int Live::slots_needed(Instant now) const {
    const float own = slots_per_own_rate * own_tempo_.quick_rate(now);
    const auto consoles_here = 1 + std::ranges::count_if(neighbours_.table(), &Neighbour::is_mobile);
    const float spare = console_ && !heavy_ && !neighbours_.is_dense()
                            ? std::min(console_slots, post_slots / static_cast<float>(consoles_here))
                            : 1;
    return static_cast<int>(std::max({1.F, own, spare}));
}

Load Live::load(Instant now) const {
    return {.in_service = pieces_ >= in_service_pieces,
            .heavy = is_heavy(now),
            .originates = std::ranges::count(order_.lineup().seats, neighbours_.self()) > 0,
            .slots_needed = slots_needed(now),
            .starved = shortfall_.behind_for(now) > starving_time,
            .hunger = std::min(
                hunger_max,
                static_cast<int>(hunger_ / (neighbours_.spills() ? spill_rows_per_hunger : rows_per_hunger))),
            .berths = neighbours_.is_crowded() ? berths_in(order_.lineup(), neighbours_.self()) : Berths{}};
}

float Live::marks_value(Instant now) {
    const float stability = frontier_news_.value(neighbours_, order_.marks().frontier.parcels);
    if (in_rounds_) {
        return stability;
    }
    // News waits a little for a piece to ride on, and the dearer frames are, the longer.
    const float news = stability_share * stability + marks_.news_value(stock_.newest_stamp());
    news_since_ = news > news_min ? news_since_.value_or(now) : std::optional<Instant>{};
    return news * (1 + std::chrono::duration<float>(now - news_since_.value_or(now)) / news_doubling);
}

// A neighbour that a forwarder passes over senses nothing, so it cannot ask. A piece will be mended by a
// later flood, if one is coming, but nothing follows the outcome of a round.
float Live::price(Instant now, bool forwarder) const {
    const bool has_piece = pieces_ != pieces_when_spoke_;
    if (forwarder && in_rounds_ &&
        (order_.marks().frontier.parcels != frontier_when_spoke_ || (has_piece && !tempo_.is_running(now)))) {
        return last_chance_price;
    }
    if (forwarder && in_rounds_ && has_piece) {
        return first_frame_price;
    }
    return std::max(budget_.price(), in_rounds_ ? light_price : 0);
}

// A frame that is leaving anyway may as well mend the recent lacks that nobody has reported.
std::optional<BatchRange> Live::widened(Instant now, std::optional<BatchRange> needed) const {
    const int span_max = heavy_ ? 1 : light_span_max;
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

std::optional<Live::Intent> Live::intent(Instant now, Slot slot, bool forwarder) {
    const Marks& marks = order_.marks();
    forwarder_ = forwarder;
    in_rounds_ = is_light(now) && !courier_.has_failed(slot);
    const auto waiting = stock_.oldest_after(marks.frontier.through);
    shortfall_.expect_stability(
        now + (in_rounds_ ? *courier_.patience(now) - (slot - waiting.value_or(slot)) * stamp_tick
                          : Duration{}),
        in_rounds_ || !waiting);
    shortfall_.defer_until(now + (in_rounds_ ? courier_.until_outcome(slot) : Duration{}));
    stock_.retire(now, marks.frontier.through, neighbours_.spills());
    beliefs_.retire(stock_.floor());
    budget_.forgive_if_idle(now);

    note_backlog(now, slot);
    if (console_) {
        admission_.note_marks(now, marks.sources);
    }
    const bool heavy = heavy_ = is_heavy(now) || (!is_light(now) && beliefs_.has_straggler(now));
    hunger_ += ((heavy || neighbours_.spills() ? static_cast<float>(shortfall_.lag(stock_)) : 0) - hunger_) /
               hunger_memory_slots;
    const auto& seats = order_.lineup().seats;
    const bool has_own_marks = console_ || std::ranges::find(seats, neighbours_.self()) != seats.end();
    const Beliefs::Stance stance{.volunteers = forwarder || heavy || now < originating_until_,
                                 .heavy = heavy,
                                 .slot = slot,
                                 .frontier = marks.frontier,
                                 .first_open = batch_of(marks.holding.through + 1)};
    const Offer offer = beliefs_.best_offer(now, neighbours_, stock_, stance, random_);
    // A console mends its lost frames before it sends more, or with a long queue it never would.
    const auto unshared = console_ ? beliefs_.oldest_unshared(now, stock_) : std::nullopt;
    if (unshared && (unsent_.empty() || *unshared < unsent_.front())) {
        return Intent{BatchRange{*unshared, *unshared}, true};
    }
    if (!unsent_.empty()) {
        // Nobody else can send these, whatever the neighbours' ranks suggest.
        originating_until_ = now + originating_time;
        const BatchRange own{unsent_.front(), unsent_.front()};
        // With more to come, mixing would chain each batch to the next, and none would be solved.
        return Intent{heavy || order_.can_stamp() ? own : widened(now, own), true};
    }
    const bool urgent = offer.value >= urgent_value;

    const bool carries_marks = forwarder || has_own_marks;
    const float news = carries_marks ? marks_value(now)
                       : in_rounds_  ? 0
                                     : leaf_share * marks_.news_value(stock_.newest_stamp());
    const float value = offer.value + (forwarder || !in_rounds_ || courier_.is_announcing(slot) ? news : 0);
    const bool overdue =
        carries_marks &&
        ((!in_rounds_ && shortfall_.stuck_for(now) > stuck_time && now - spoke_ > trickle_gap) ||
         pieces_ - pieces_when_spoke_ > static_cast<std::uint64_t>(silent_pieces_max));
    if (heavy || urgent || overdue || value >= price(now, forwarder) || shortfall_.is_due(now)) {
        return Intent{heavy ? (offer.batches ? offer.batches : widened(now, std::nullopt))
                            : widened(now, offer.batches),
                      urgent};
    }
    return std::nullopt;
}

Report Live::report(Instant now, Slot slot) {
    const Marks& marks = order_.marks();
    Report report{.frontier = marks.frontier,
                  .holding = marks.holding,
                  .backlog = admission_.worst_backlog(slot),
                  .plea = shortfall_.plead(now)};
    const Stock::Shelves& shelves = stock_.shelves();
    const auto open_batches =
        static_cast<std::size_t>(shelves.end() - shelves.lower_bound(report.first_open()));
    if (report.plea > 0 && open_batches > ranks_max && shortfall_.stuck_for(now) > stuck_time) {
        report.survey = std::max(next_survey_, report.first_open());
    }
    for (auto shelf = shelves.lower_bound(report.first_listed()); shelf != shelves.end() && !report.is_full();
         ++shelf) {
        if (shelf->second.rank > 0) {
            report.ranks.push_back({shelf->first, shelf->second.rank});
        }
    }
    if (report.survey) {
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
    return is_heavy(now) && earlier > order_.lineup().start && order_.count_at(0, earlier) ? earlier
                                                                                           : frontier;
}

Purpose Live::write_news(Instant now, const Origin& origin, std::optional<BatchRange> batches,
                         std::size_t bytes_max, BitWriter& out) {
    const Report news = report(now, origin.slot);
    write_report(out, origin, news);

    const std::size_t lineup_bits = order_.lineup().lanes.size() + order_.lineup().seats.size();
    const std::size_t reserved_bits = out.bit_count() + 8 * piece_symbol_bytes + lineup_bits +
                                      (heavy_ ? heavy_marks_bits_min : marks_bits_min);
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
                                   heavy_ ? std::optional{origin.slot} : std::nullopt);
    }
    if (batches && !unsent_.empty() && batches->last >= unsent_.front()) {
        unsent_.pop_front();
    }

    // Whole counts need no common ground, so they go wherever there is room.
    const auto base = mixed.terms.empty() ? std::nullopt : std::optional{count_base(now)};
    const std::size_t end_bits = 8 * (bytes_max - mixed.symbol.size());
    write_marks(out, origin, news,
                marks_.choose(origin, news, base, end_bits - std::min(end_bits, out.bit_count())));
    out.raw(mixed.symbol);

    beliefs_.expect_marks_heard(news.frontier.parcels);
    frontier_news_.expect_mine_heard(neighbours_, news.frontier.parcels);
    spoke_ = now;
    news_since_.reset();
    pieces_when_spoke_ = pieces_;
    frontier_when_spoke_ = news.frontier.parcels;
    if (!mixed.terms.empty()) {
        return Purpose::data;
    }
    return news.plea > 0 ? Purpose::request : Purpose::marks;
}

}  // namespace emberline
