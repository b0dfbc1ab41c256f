#include "core/wire/coding_vector.h"

#include <utility>

#include "core/base/random.h"
#include "core/wire/lean.h"

namespace emberline {

namespace {

// The layout: generations, each with a bit for every source index; for each source index present, one run of
// places; then the exceptions, which are the columns in those runs whose factor is not the implied one.
constexpr unsigned source_index_count_bits = 5;
constexpr unsigned exception_gap_order = 2;
constexpr std::uint64_t generations_max = 8;
constexpr std::size_t columns_max = 1024;
constexpr Generation generation_limit = Generation{1} << 34U;  // past any slot's, and within a column's bits

// Writes the runs of one generation, and appends every column in them to `covered`.
void write_runs(BitWriter& out, std::span<const Term> terms, SourceIndex source_index_count,
                CodingVectorTerms& covered) {
    auto term = terms.begin();
    for (SourceIndex source_index = 0; source_index < source_index_count; ++source_index) {
        const auto end = std::find_if(term, terms.end(), [&](Term t) {
            return FragmentName::of(t.column).source_index != source_index;
        });
        out.flag(end != term);
        if (end == term) {
            continue;
        }
        out.number(FragmentName::of(term->column).place);
        out.number(std::prev(end)->column - term->column);
        for (Column column = term->column; term != end; ++column) {
            covered.push_back(term->column == column ? *term++ : Term{column, 0});
        }
    }
}

void read_runs(BitReader& in, const Origin& origin, Generation generation, SourceIndex source_index_count,
               CodingVectorTerms& covered) {
    for (SourceIndex source_index = 0; source_index < source_index_count; ++source_index) {
        if (!in.flag()) {
            continue;
        }
        const Column first =
            FragmentName{generation, source_index, static_cast<std::uint16_t>(in.number_up_to(places_max))}
                .column();
        const Column last = first + in.number_up_to(columns_max - std::min(columns_max, covered.size()));
        for (Column column = first; column <= last; ++column) {
            covered.push_back({column, implied_factor(origin, column)});
        }
    }
}

// A sender's pivots tend to be a generation's first columns, so the exceptions come in runs too.
void write_exceptions(BitWriter& out, const Origin& origin, const CodingVectorTerms& covered) {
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

void read_exceptions(BitReader& in, CodingVectorTerms& covered) {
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

// The lean layout. For each generation: how many columns it covers, and how those are spread over the source
// indexes, each from its first place. Then which of them are left out, and which have a factor that is not
// the implied one.
using Cells = boost::container::small_vector<int, 128>;
constexpr unsigned width_order = 2;

// FIELD=4: all factors stay in the subfield of four, so an exception is one of three, and may be zero.
bool is_small_field() {
    return KNOB(FIELD, 16) == 4;
}

const std::array<Factor, 4>& small_field() {
    static const std::array<Factor, 4> field = [] {
        Factor root = 2;
        for (; multiply(root, root) != (root ^ 1); ++root) {
        }
        return std::array<Factor, 4>{0, 1, root, static_cast<Factor>(root ^ 1)};
    }();
    return field;
}

int hinted_rank(const CodingVectorHints& hints, Generation generation) {
    const auto hint = std::ranges::find(hints.ranks, generation, &std::pair<Generation, int>::first);
    return hint == hints.ranks.end() ? 0 : hint->second;
}

// A count that is most likely `guess`.
void write_near(BitWriter& out, int count, int guess) {
    out.number(count > 2 * guess ? count : zigzag(guess - count));
}

int read_near(BitReader& in, int guess, int most) {
    const auto code = static_cast<int>(in.number_up_to(std::max(most, 2 * guess)));
    const int count = code > 2 * guess ? code : guess - static_cast<int>(unzigzag(code));
    return count <= most ? count : static_cast<int>(in.fail());
}

void write_lean(BitWriter& out, const Origin& origin, std::span<const Term> terms,
                SourceIndex source_index_count, const CodingVectorHints& hints) {
    out.flag(source_index_count > hints.source_indexes);
    out.bits(source_index_count - 1, source_index_count > hints.source_indexes ? source_index_count_bits : 0);
    source_index_count = std::max(source_index_count, hints.source_indexes);
    Cells holes;
    Cells exceptions;
    Cells differences;
    int short_by = 0;
    std::optional<Generation> last;
    for (auto term = terms.begin(); term != terms.end();) {
        const Generation generation = FragmentName::of(term->column).generation;
        if (last) {
            out.number(generation - *last - 1);
        } else {
            write_generation(out, origin, generation);
        }
        last = generation;
        std::array<int, 256> widths{};
        int width = 0;
        for (; term != terms.end() && FragmentName::of(term->column).generation == generation; ++term) {
            const FragmentName name = FragmentName::of(term->column);
            holes.insert(holes.end(), name.place - widths[name.source_index], 1);
            holes.push_back(0);
            for (int before = name.place - widths[name.source_index]; is_small_field() && before >= 0;
                 --before) {
                differences.push_back((before == 0 ? term->factor : 0) ^
                                      implied_factor(origin, term->column - before));
            }
            exceptions.push_back(term->factor != implied_factor(origin, term->column));
            width += name.place + 1 - std::exchange(widths[name.source_index], name.place + 1);
        }
        if (const int rank = hinted_rank(hints, generation); rank > 0) {
            write_near(out, width, rank);
            short_by += std::max(0, width - rank);
        } else {
            out.number(width - 1, width_order);
        }
        write_spread(out, std::span{widths}.first(source_index_count), width, columns_max);
        out.flag(term != terms.end());
    }
    if (is_small_field()) {
        std::ranges::transform(differences, holes.begin(), [](int difference) { return difference != 0; });
        const auto count = static_cast<int>(std::ranges::count(holes, 1));
        write_near(out, count, (3 * short_by + 2) / 4);
        write_spread(out, {holes.data(), holes.size()}, count, 1);
        for (const int difference : differences) {
            if (difference != 0) {
                write_choice(out, std::ranges::find(small_field(), difference) - small_field().begin() - 1,
                             3);
            }
        }
        return;
    }
    const auto hole_count = static_cast<int>(holes.size() - terms.size());
    out.number(hole_count);
    write_spread(out, {holes.data(), holes.size()}, hole_count, 1);
    const auto exception_count = static_cast<int>(std::ranges::count(exceptions, 1));
    write_near(out, exception_count, std::max(0, short_by - hole_count));
    write_spread(out, {exceptions.data(), exceptions.size()}, exception_count, 1);
    for (std::size_t at = 0; at < terms.size(); ++at) {
        out.bits(terms[at].factor, exceptions[at] != 0 ? factor_bits : 0);
    }
}

CodingVectorTerms read_lean(BitReader& in, const Origin& origin, const CodingVectorHints& hints) {
    const auto source_index_count =
        in.flag() ? static_cast<SourceIndex>(in.bits(source_index_count_bits) + 1) : hints.source_indexes;
    CodingVectorTerms covered;
    int short_by = 0;
    Generation generation = read_generation(in, origin);
    for (std::uint64_t generations = 1; source_index_count > 0; ++generations) {
        const int rank = hinted_rank(hints, generation);
        const int room = static_cast<int>(columns_max - std::min(columns_max, covered.size()));
        const int width =
            rank > 0 ? read_near(in, rank, room) : 1 + static_cast<int>(in.number_up_to(room, width_order));
        short_by += rank > 0 ? std::max(0, width - rank) : 0;
        std::array<int, consoles_max> widths{};
        read_spread(in, std::span{widths}.first(source_index_count), width, columns_max);
        for (SourceIndex source_index = 0; source_index < source_index_count; ++source_index) {
            for (int place = 0; place < widths[source_index]; ++place) {
                const Column column =
                    FragmentName{generation, source_index, static_cast<std::uint16_t>(place)}.column();
                covered.push_back({column, implied_factor(origin, column)});
            }
        }
        if (!in.flag()) {
            break;
        }
        generation += 1 + static_cast<Generation>(in.number_up_to(generation_limit));
        if (generations == 2 * generations_max) {
            in.fail();
        }
    }
    Cells cells(covered.size());
    CodingVectorTerms terms;
    if (is_small_field()) {
        read_spread(in, {cells.data(), cells.size()},
                    read_near(in, (3 * short_by + 2) / 4, static_cast<int>(cells.size())), 1);
        for (std::size_t at = 0; at < covered.size(); ++at) {
            if ((covered[at].factor ^= cells[at] != 0 ? small_field()[1 + read_choice(in, 3)] : 0) != 0) {
                terms.push_back(covered[at]);
            }
        }
        return terms;
    }
    const auto hole_count = static_cast<int>(in.number_up_to(covered.size()));
    read_spread(in, {cells.data(), cells.size()}, hole_count, 1);
    for (std::size_t at = 0; at < covered.size(); ++at) {
        if (cells[at] == 0) {
            terms.push_back(covered[at]);
        }
    }
    const int exception_count =
        read_near(in, std::max(0, short_by - hole_count), static_cast<int>(terms.size()));
    read_spread(in, {cells.data(), terms.size()}, exception_count, 1);
    for (std::size_t at = 0; at < terms.size(); ++at) {
        if (cells[at] != 0 && (terms[at].factor = in.bits(factor_bits)) == 0) {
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
    if (is_small_field()) {
        return small_field()[1 + Random{Seed{salt ^ column}}.below(3)];
    }
    return 1 + Random{Seed{salt ^ column}}.below(factor_max);
}

void write_generation(BitWriter& out, const Origin& origin, Generation generation) {
    out.signed_number(generation - generation_of(origin.slot), 1);
}

Generation read_generation(BitReader& in, const Origin& origin) {
    const Generation generation = generation_of(origin.slot) + in.signed_number(1);
    return generation >= 0 && generation < generation_limit ? generation : static_cast<Generation>(in.fail());
}

void write_coding_vector(BitWriter& out, const Origin& origin, std::span<const Term> terms,
                         const CodingVectorHints& hints) {
    SourceIndex source_index_count = 1;
    for (const Term& term : terms) {
        source_index_count =
            std::max<SourceIndex>(source_index_count, FragmentName::of(term.column).source_index + 1);
    }
    if (KNOB(RECIPE, 1) > 0) {
        write_lean(out, origin, terms, source_index_count, hints);
        return;
    }
    out.bits(source_index_count - 1, source_index_count_bits);

    CodingVectorTerms covered;
    for (auto term = terms.begin(); term != terms.end();) {
        const Generation generation = FragmentName::of(term->column).generation;
        if (covered.empty()) {
            write_generation(out, origin, generation);
        } else {
            out.number(generation - FragmentName::of(covered.back().column).generation - 1);
        }
        const auto end = std::find_if(
            term, terms.end(), [&](Term t) { return FragmentName::of(t.column).generation != generation; });
        write_runs(out, {term, end}, source_index_count, covered);
        out.flag(end != terms.end());
        term = end;
    }

    write_exceptions(out, origin, covered);
}

static CodingVectorTerms read_released(BitReader& in, const Origin& origin) {
    const auto source_index_count = static_cast<SourceIndex>(in.bits(source_index_count_bits) + 1);
    CodingVectorTerms covered;
    Generation generation = read_generation(in, origin);
    for (std::uint64_t generations = 1;; ++generations) {
        read_runs(in, origin, generation, source_index_count, covered);
        if (!in.flag()) {
            break;
        }
        generation += 1 + static_cast<Generation>(in.number_up_to(generation_limit));
        if (generations == generations_max) {
            in.fail();
        }
    }

    read_exceptions(in, covered);
    covered.erase(std::remove_if(covered.begin(), covered.end(), [](Term term) { return term.factor == 0; }),
                  covered.end());
    return covered;
}

CodingVectorTerms read_coding_vector(BitReader& in, const Origin& origin, const CodingVectorHints& hints) {
    return KNOB(RECIPE, 1) > 0 ? read_lean(in, origin, hints) : read_released(in, origin);
}

}  // namespace emberline
