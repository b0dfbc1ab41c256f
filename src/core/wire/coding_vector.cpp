#include "core/wire/coding_vector.h"

#include "core/base/random.h"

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

}  // namespace

Factor implied_factor(const Origin& origin, Column column) {
    constexpr unsigned slot_shift = 40;  // clear of the bits in which nearby columns differ
    const std::uint64_t salt =
        static_cast<std::uint64_t>(origin.boot) ^ static_cast<std::uint64_t>(origin.slot) << slot_shift;
    return 1 + Random{Seed{salt ^ column}}.below(factor_max);
}

void write_generation(BitWriter& out, const Origin& origin, Generation generation) {
    out.signed_number(generation - generation_of(origin.slot), 1);
}

Generation read_generation(BitReader& in, const Origin& origin) {
    const Generation generation = generation_of(origin.slot) + in.signed_number(1);
    return generation >= 0 && generation < generation_limit ? generation : static_cast<Generation>(in.fail());
}

void write_coding_vector(BitWriter& out, const Origin& origin, std::span<const Term> terms) {
    SourceIndex source_index_count = 1;
    for (const Term& term : terms) {
        source_index_count =
            std::max<SourceIndex>(source_index_count, FragmentName::of(term.column).source_index + 1);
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

CodingVectorTerms read_coding_vector(BitReader& in, const Origin& origin) {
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

}  // namespace emberline
