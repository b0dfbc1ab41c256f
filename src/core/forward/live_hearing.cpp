// What live traffic takes from a neighbour's frame.
#include "core/forward/live.h"

namespace emberline {

void Live::note_noise(Instant now) {
    shortfall_.hear_noise(now);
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
            PieceName::of(terms.front().column).batch <= first_batch_past(order_.marks().holding);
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
        report.first_open() > first_batch_past(order_.marks().holding) + 1) {
        neighbours_.note_supplier(frame.heard.index);
    }
    if (const std::size_t lane = console_ ? own_lane() : consoles_max; lane < marks.sources.size()) {
        calls_.hear_echo(std::max(report.holding.through, marks.sources[lane].value_or(Mark{}).clock));
    }
}

}  // namespace emberline
