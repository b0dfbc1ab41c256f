#include "core/stock/stock.h"

#include <utility>

namespace emberline {

using namespace std::chrono_literals;

namespace {

// A neighbour that lags by more than this catches up from the log instead.
constexpr Duration keep_time = 6s;
constexpr Duration spill_keep_time = 14s;  // weak links leave no room for that under load
// Well past what admission lets into the mesh. When it is reached, further symbols are ignored.
constexpr std::size_t rows_max = 4096;

using RowList = boost::container::small_vector<const Combination*, 128>;

Combination mix_rows(const Origin& origin, const RowList& rows) {
    ScaledRows scaled;
    for (const Combination* const row : rows) {
        scaled.push_back({implied_factor(origin, row->pivot().column), row});
    }
    return combine(scaled);
}

bool fits(const Origin& origin, const Combination& mixed, std::size_t room_bits) {
    BitWriter recipe;
    write_recipe(recipe, origin, span_of(mixed.terms));
    return recipe.bit_count() <= room_bits;
}

// Drops the rows that are dearest to describe: the newest batch of several, then unsolved rows, then lanes.
void thin_out(RowList& rows, Random& random) {
    const auto name = [](const Combination* row) { return PieceName::of(row->pivot().column); };
    const auto drop = [&](auto&& is_dropped) {
        rows.erase(std::remove_if(rows.begin(), rows.end(), is_dropped), rows.end());
    };
    const PieceName oldest = name(rows.front());
    const PieceName newest = name(rows.back());
    if (oldest.batch != newest.batch) {
        drop([&](const Combination* row) { return name(row).batch == newest.batch; });
    } else if (!std::ranges::all_of(rows, &Combination::is_solved) &&
               std::ranges::any_of(rows, &Combination::is_solved)) {
        drop([&](const Combination* row) { return !row->is_solved() && random.chance(0.6); });
    } else if (oldest.lane != newest.lane) {
        drop([lane = name(rows[random.below(rows.size())]).lane, &name](const Combination* row) {
            return name(row).lane == lane;
        });
    } else {
        const auto half = static_cast<std::ptrdiff_t>((rows.size() + 1) / 2);
        const auto first = random.chance(0.5) ? rows.begin() : rows.end() - half;
        rows.erase(first, first + half);
    }
}

}  // namespace

void Stock::note_row(Instant now, Column pivot, std::span<const Term> terms) {
    for (auto term = terms.begin(); term != terms.end();) {
        const Batch batch = PieceName::of(term->column).batch;
        Shelf& named = shelves_[batch];
        for (; term != terms.end() && PieceName::of(term->column).batch == batch; ++term) {
            const PieceName name = PieceName::of(term->column);
            const int more = std::max(0, name.place + 1 - named.lane_widths[name.lane]);
            named.lane_widths[name.lane] += more;
            named.width += more;
        }
    }
    Shelf& shelf = shelves_[PieceName::of(pivot).batch];
    ++shelf.rank;
    shelf.touched = now;
}

int Stock::add(Instant now, const Parcel& parcel, std::vector<Parcel>& parcels) {
    int added = 0;
    for (const Piece& piece : split_parcel(parcel)) {
        const Term term{piece.column, 1};
        added += add(now, {&term, 1}, piece.symbol, parcels) ? 1 : 0;
    }
    return added;
}

bool Stock::add(Instant now, std::span<const Term> terms, ByteView symbol, std::vector<Parcel>& parcels) {
    if (terms.empty() || PieceName::of(terms.front().column).batch < floor_ ||
        decoder_.rows().size() >= rows_max) {
        return false;
    }
    std::vector<Column> solved;
    const auto pivot = decoder_.add(terms, symbol, solved);
    if (!pivot) {
        return false;
    }
    note_row(now, *pivot, terms);
    for (const Column column : solved) {
        if (auto parcel = join_parcel(decoder_, column);
            parcel && parcels_.emplace(parcel->stamp, parcel->lane).second) {
            parcels.push_back(std::move(*parcel));
        }
    }
    return true;
}

void Stock::retire(Instant now, Stamp frontier, bool spills) {
    const Batch old_floor = floor_;
    const Batch first_open = batch_of(frontier + 1);
    int leapt_pieces = 0;
    for (auto& [batch, shelf] : shelves_) {
        if (batch >= first_open) {
            break;
        }
        leapt_pieces += std::max(0, shelf.width - shelf.rank);
        shelf.passed = shelf.passed.value_or(now);
        if (now - *shelf.passed > (spills ? spill_keep_time : keep_time) ||
            decoder_.rows().size() > rows_max / 2) {
            floor_ = batch + 1;
        }
    }
    if (floor_ != old_floor) {
        shelves_.erase(shelves_.begin(), shelves_.lower_bound(floor_));
        parcels_.erase(parcels_.begin(), parcels_.lower_bound({floor_ * batch_stamps, 0}));
        decoder_.forget([&](Column column) { return PieceName::of(column).batch < floor_; });
    }
    if (std::exchange(has_leapt_, leapt_pieces > 0) || has_leapt_) {
        count_ranks(first_open, leapt_pieces);
    }
}

// Nobody offers a batch that this node has leapt over. So rows that wait for one must not hide a lack, though
// they are kept: further symbols will free them.
void Stock::count_ranks(Batch first_open, int leapt_pieces) {
    const Column first = PieceName{first_open}.column();
    for (auto& [batch, shelf] : shelves_) {
        const auto begin = decoder_.rows().lower_bound(PieceName{batch}.column());
        const auto end = decoder_.rows().lower_bound(PieceName{batch + 1}.column());
        const auto tied = std::count_if(begin, end, [&](const auto& row) {
            return row.first >= first && row.second.terms.front().column < first;
        });
        shelf.rank = static_cast<int>(end - begin - std::min<std::ptrdiff_t>(tied, leapt_pieces));
    }
}

void Stock::void_lanes(std::uint32_t lanes, Stamp cut) {
    const auto changed = [&](Lane lane) { return (lanes >> lane & 1U) != 0; };
    decoder_.forget([&](Column column) {
        const PieceName name = PieceName::of(column);
        return changed(name.lane) && name.batch > batch_of(cut);
    });
    parcels_.erase(
        std::remove_if(parcels_.begin(), parcels_.end(),
                       [&](const auto& parcel) { return changed(parcel.second) && parcel.first > cut; }),
        parcels_.end());
    count_ranks(floor_, 0);
    for (auto& [batch, shelf] : shelves_) {
        for (Lane lane = 0; lane < consoles_max && batch > batch_of(cut); ++lane) {
            shelf.width -= changed(lane) ? std::exchange(shelf.lane_widths[lane], 0) : 0;
        }
    }
}

Combination Stock::mix(const Origin& origin, BatchRange batches, std::size_t room_bits,
                       Random& random) const {
    RowList rows;
    const auto end = decoder_.rows().lower_bound(PieceName{batches.last + 1}.column());
    for (auto row = decoder_.rows().lower_bound(PieceName{batches.first}.column()); row != end; ++row) {
        rows.push_back(&row->second);
    }
    for (; !rows.empty(); thin_out(rows, random)) {
        if (Combination mixed = mix_rows(origin, rows); fits(origin, mixed, room_bits)) {
            return mixed;
        }
    }
    return {};
}

int Stock::rank(Batch batch) const {
    const auto shelf = shelves_.find(batch);
    return shelf == shelves_.end() ? 0 : shelf->second.rank;
}

// The rows are fully reduced, so two nodes that know the same have the same rows.
unsigned Stock::outline(Batch batch, Slot slot) const {
    auto hash = static_cast<std::uint64_t>(slot);
    const auto end = decoder_.rows().lower_bound(PieceName{batch + 1}.column());
    for (auto row = decoder_.rows().lower_bound(PieceName{batch}.column()); row != end; ++row) {
        for (const Term& term : row->second.terms) {
            hash = Random{Seed{hash + term.column}}.next() + term.factor;
        }
    }
    return hash % (1U << outline_bits);
}

int Stock::width_after(Batch batch) const {
    int width = 0;
    for (auto shelf = shelves_.upper_bound(batch); shelf != shelves_.end(); ++shelf) {
        width += shelf->second.width;
    }
    return width;
}

int Stock::pivots_outside(Batch batch, std::span<const Term> terms) const {
    return rank(batch) - static_cast<int>(decoder_.count_pivots(terms));
}

std::size_t Stock::parcels_after(Stamp stamp) const {
    return parcels_.end() - parcels_.lower_bound({stamp + 1, 0});
}

std::optional<Stamp> Stock::stamp_after(Stamp stamp, int older) const {
    const auto oldest = parcels_.lower_bound({stamp + 1, 0});
    return parcels_.end() - oldest > older ? std::optional{oldest[older].first} : std::nullopt;
}

Stamp Stock::newest_stamp() const {
    if (decoder_.unsolved_rows() > 0) {
        return (shelves_.rbegin()->first + 1) * batch_stamps;
    }
    return parcels_.empty() ? 0 : parcels_.rbegin()->first;
}

}  // namespace emberline
