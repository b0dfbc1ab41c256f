#include "core/wire/recipe.h"

#include "core/base/random.h"

namespace emberline {

namespace {

// The layout: batches, each with a bit for every lane; for each lane present, one run of places; then the
// exceptions, which are the columns in those runs whose factor is not the implied one.
constexpr unsigned lane_count_bits = 5;
constexpr unsigned exception_gap_order = 2;
constexpr std::uint64_t batches_max = 8;
constexpr std::size_t columns_max = 1024;
constexpr Batch batch_limit = Batch{1} << 34U;  // past any slot's, and within a column's bits

// Writes the runs of one batch, and appends every column in them to `covered`.
void write_runs(BitWriter& out, std::span<const Term> terms, Lane lane_count, RecipeTerms& covered) {
    auto term = terms.begin();
    for (Lane lane = 0; lane < lane_count; ++lane) {
        const auto end =
            std::find_if(term, terms.end(), [&](Term t) { return PieceName::of(t.column).lane != lane; });
        out.flag(end != term);
        if (end == term) {
            continue;
        }
        out.number(PieceName::of(term->column).place);
        out.number(std::prev(end)->column - term->column);
        for (Column column = term->column; term != end; ++column) {
            covered.push_back(term->column == column ? *term++ : Term{column, 0});
        }
    }
}

void read_runs(BitReader& in, const Origin& origin, Batch batch, Lane lane_count, RecipeTerms& covered) {
    for (Lane lane = 0; lane < lane_count; ++lane) {
        if (!in.flag()) {
            continue;
        }
        const Column first =
            PieceName{batch, lane, static_cast<std::uint16_t>(in.number_up_to(places_max))}.column();
        const Column last = first + in.number_up_to(columns_max - std::min(columns_max, covered.size()));
        for (Column column = first; column <= last; ++column) {
            covered.push_back({column, implied_factor(origin, column)});
        }
    }
}

// A sender's pivots tend to be a batch's first columns, so the exceptions come in runs too.
void write_exceptions(BitWriter& out, const Origin& origin, const RecipeTerms& covered) {
    const auto is_exception = [&](Term term) { return term.factor != implied_factor(origin, term.column); };
    for (auto next = covered.begin();;) {
        const auto first = std::find_if(next, covered.end(), is_exception);
        out.flag(first != covered.end());
        if (first == covered.end()) {
            return;
        }
        out.number(first - next, exception_gap_order);
        next = std::find_if_not(first, covered.end(), is_exception);
        out.number(next - first - 1);
        std::for_each(first, next, [&](Term term) { out.bits(term.factor, factor_bits); });
    }
}

void read_exceptions(BitReader& in, RecipeTerms& covered) {
    for (std::size_t next = 0; in.flag();) {
        next += in.number_up_to(covered.size(), exception_gap_order);
        const std::size_t end = next + 1 + in.number_up_to(covered.size());
        if (end > covered.size()) {
            in.fail();
            return;
        }
        for (; next < end; ++next) {
            covered[next].factor = in.bits(factor_bits);
        }
    }
}

}  // namespace

Factor implied_factor(const Origin& origin, Column column) {
    constexpr unsigned slot_shift = 40;  // clear of the bits in which nearby columns differ
    const std::uint64_t salt =
        static_cast<std::uint64_t>(origin.boot) ^ static_cast<std::uint64_t>(origin.slot) << slot_shift;
    return 1 + Random{Seed{salt ^ column}}.below(factor_max);
}

void write_batch(BitWriter& out, const Origin& origin, Batch batch) {
    out.signed_number(batch - batch_of(origin.slot), 1);
}

Batch read_batch(BitReader& in, const Origin& origin) {
    const Batch batch = batch_of(origin.slot) + in.signed_number(1);
    return batch >= 0 && batch < batch_limit ? batch : static_cast<Batch>(in.fail());
}

void write_recipe(BitWriter& out, const Origin& origin, std::span<const Term> terms) {
    Lane lane_count = 1;
    for (const Term& term : terms) {
        lane_count = std::max<Lane>(lane_count, PieceName::of(term.column).lane + 1);
    }
    out.bits(lane_count - 1, lane_count_bits);

    RecipeTerms covered;
    for (auto term = terms.begin(); term != terms.end();) {
        const Batch batch = PieceName::of(term->column).batch;
        if (covered.empty()) {
            write_batch(out, origin, batch);
        } else {
            out.number(batch - PieceName::of(covered.back().column).batch - 1);
        }
        const auto end =
            std::find_if(term, terms.end(), [&](Term t) { return PieceName::of(t.column).batch != batch; });
        write_runs(out, {term, end}, lane_count, covered);
        out.flag(end != terms.end());
        term = end;
    }

    write_exceptions(out, origin, covered);
}

RecipeTerms read_recipe(BitReader& in, const Origin& origin) {
    const auto lane_count = static_cast<Lane>(in.bits(lane_count_bits) + 1);
    RecipeTerms covered;
    Batch batch = read_batch(in, origin);
    for (std::uint64_t batches = 1;; ++batches) {
        read_runs(in, origin, batch, lane_count, covered);
        if (!in.flag()) {
            break;
        }
        batch += 1 + static_cast<Batch>(in.number_up_to(batch_limit));
        if (batches == batches_max) {
            in.fail();
        }
    }

    read_exceptions(in, covered);
    covered.erase(std::remove_if(covered.begin(), covered.end(), [](Term term) { return term.factor == 0; }),
                  covered.end());
    return covered;
}

}  // namespace emberline
