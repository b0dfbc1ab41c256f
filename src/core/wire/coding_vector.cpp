// The layout. For each generation: how many columns the vector covers, and how those are spread over the
// source indexes, each from its first place. Then which of them are holes, with a factor of zero, and which
// of the rest are exceptions, with a factor that is not the implied one.
#include "core/wire/coding_vector.h"

#include <utility>

#include "core/base/random.h"
#include "core/wire/ranged.h"

namespace emberline {

namespace {

constexpr unsigned source_count_bits = 6;
constexpr unsigned width_order = 2;
constexpr Generation generation_limit = Generation{1} << 34U;  // past any slot's, and within a column's bits
static_assert(consoles_max == 1U << source_count_bits);

using Flags = boost::container::small_vector<int, 128>;
using Widths = std::array<int, consoles_max>;

std::span<int> cells_of(Flags& flags) {
    return {flags.data(), flags.size()};
}

int hinted_rank(const CodingVectorHints& hints, Generation generation) {
    const auto hint = std::ranges::find(hints.ranks, generation, &std::pair<Generation, int>::first);
    return hint == hints.ranks.end() ? 0 : hint->second;
}

// A sender that is some rows short of a generation has about as many holes and exceptions there.
int short_by(int width, int rank) {
    return rank > 0 ? std::max(0, width - rank) : 0;
}

// After a change of view, rows may still name source indexes that the view no longer has.
std::size_t write_source_count(BitWriter& out, std::span<const Term> terms, const CodingVectorHints& hints) {
    std::size_t count = hints.source_indexes;
    for (const Term& term : terms) {
        count = std::max<std::size_t>(count, FragmentName::of(term.column).source_index + 1U);
    }
    out.flag(count > hints.source_indexes);
    out.bits(count - 1, count > hints.source_indexes ? source_count_bits : 0);
    return count;
}

void append_columns(CodingVectorTerms& terms, const Origin& origin, Generation generation,
                    std::span<const int> widths) {
    for (SourceIndex source_index = 0; source_index < widths.size(); ++source_index) {
        const Column first = FragmentName{generation, source_index}.column();
        for (Column column = first; column < first + widths[source_index]; ++column) {
            terms.push_back({column, implied_factor(origin, column)});
        }
    }
}

void write_factors(BitWriter& out, const Origin& origin, std::span<const Term> terms,
                   std::span<const int> holes, int rows_short) {
    const auto hole_count = static_cast<int>(holes.size() - terms.size());
    out.number(hole_count);
    write_spread(out, holes, hole_count, 1);

    Flags exceptions;
    for (const Term& term : terms) {
        exceptions.push_back(term.factor != implied_factor(origin, term.column) ? 1 : 0);
    }
    const auto exception_count = static_cast<int>(std::ranges::count(exceptions, 1));
    write_near(out, exception_count, std::max(0, rows_short - hole_count));
    write_spread(out, cells_of(exceptions), exception_count, 1);
    for (std::size_t at = 0; at < terms.size(); ++at) {
        out.bits(terms[at].factor, exceptions[at] != 0 ? factor_bits : 0);
    }
}

CodingVectorTerms read_factors(BitReader& in, const CodingVectorTerms& covered, int rows_short) {
    Flags flags(covered.size());
    const auto hole_count = static_cast<int>(in.number_up_to(covered.size()));
    read_spread(in, cells_of(flags), hole_count, 1);
    CodingVectorTerms terms;
    for (std::size_t at = 0; at < covered.size(); ++at) {
        if (flags[at] == 0) {
            terms.push_back(covered[at]);
        }
    }

    flags.resize(terms.size());
    const int exception_count =
        read_near(in, std::max(0, rows_short - hole_count), static_cast<int>(terms.size()));
    read_spread(in, cells_of(flags), exception_count, 1);
    for (std::size_t at = 0; at < terms.size(); ++at) {
        terms[at].factor = flags[at] != 0 ? in.bits(factor_bits) : terms[at].factor;
        if (terms[at].factor == 0) {
            in.fail();
        }
    }
    return terms;
}

}  // namespace

Factor implied_factor(const Origin& origin, Column column) {
    constexpr unsigned slot_shift = 40;  // clear of the bits in which nearby columns differ
    const std::uint64_t salt =
        static_cast<std::uint64_t>(origin.boot) ^ static_cast<std::uint64_t>(origin.slot) << slot_shift;
    return 1 + Random{Seed{salt ^ column}}.below(factor_max);
}

void write_coding_vector(BitWriter& out, const Origin& origin, std::span<const Term> terms,
                         const CodingVectorHints& hints) {
    const std::size_t source_count = write_source_count(out, terms, hints);
    Flags holes;
    int rows_short = 0;
    Generation generation = FragmentName::of(terms.front().column).generation;
    out.signed_number(generation - short_generation_of(origin.slot), 1);
    for (auto term = terms.begin(); term != terms.end();) {
        Widths widths{};
        const auto columns_before = std::ssize(holes);
        for (; term != terms.end() && FragmentName::of(term->column).generation == generation; ++term) {
            const FragmentName name = FragmentName::of(term->column);
            holes.insert(holes.end(),
                         name.place - std::exchange(widths.at(name.source_index), name.place + 1), 1);
            holes.push_back(0);
        }
        const auto width = static_cast<int>(std::ssize(holes) - columns_before);
        const int rank = hinted_rank(hints, generation);
        if (rank > 0) {
            write_near(out, width, rank);
        } else {
            out.number(width - 1, width_order);
        }
        rows_short += short_by(width, rank);
        write_spread(out, std::span{widths}.first(source_count), width, width);
        out.flag(term != terms.end());
        if (term != terms.end()) {
            const Generation last = std::exchange(generation, FragmentName::of(term->column).generation);
            out.number(generation - last - 1);
        }
    }
    write_factors(out, origin, terms, cells_of(holes), rows_short);
}

CodingVectorTerms read_coding_vector(BitReader& in, const Origin& origin, const CodingVectorHints& hints) {
    const std::size_t source_count = in.flag() ? in.bits(source_count_bits) + 1 : hints.source_indexes;
    CodingVectorTerms covered;
    int rows_short = 0;
    for (Generation generation =
             short_generation_of(origin.slot) + unzigzag(in.number_up_to(2 * generation_limit, 1));
         ; generation += 1 + static_cast<Generation>(in.number_up_to(generation_limit))) {
        const int rank = hinted_rank(hints, generation);
        const int width = rank > 0 ? read_near(in, rank, vector_columns_max)
                                   : 1 + static_cast<int>(in.number_up_to(vector_columns_max, width_order));
        if (source_count == 0 || generation < 0 || generation >= generation_limit || width == 0 ||
            std::ssize(covered) + width > vector_columns_max) {
            in.fail();
            return {};
        }
        rows_short += short_by(width, rank);
        Widths all_widths{};
        const auto widths = std::span{all_widths}.first(source_count);
        read_spread(in, widths, width, width);
        append_columns(covered, origin, generation, widths);
        if (!in.flag()) {
            return read_factors(in, covered, rows_short);
        }
    }
}

}  // namespace emberline
