// What goes into a live frame: its report, its symbol and its marks.
#include "core/forward/live.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration deafness = 500ms;
constexpr float never_silent_rate = 7;  // from this load on, the air is never quiet for that long
constexpr int marks_bits_min = 70;
// A node far short of a batch needs a long recipe to pass anything on, and marks can wait until it is not.
constexpr int heavy_marks_bits_min = 24;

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
