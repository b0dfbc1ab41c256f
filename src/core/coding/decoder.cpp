#include "core/coding/decoder.h"

#include <algorithm>

#include "core/base/require.h"

namespace emberline {

namespace {

using ScratchTerms = boost::container::small_vector<Term, usual_terms_max>;
using ScratchSymbols = boost::container::small_vector<ScaledSymbol, usual_terms_max>;

template <class Terms>
void add_terms(Terms& sum, Factor factor, std::span<const Term> terms) {
    for (const Term& term : terms) {
        const Factor scaled = multiply(factor, term.factor);
        if (sum.empty() || sum.back().column < term.column) {
            sum.push_back({term.column, scaled});
            continue;
        }
        const auto at = std::ranges::lower_bound(sum, term.column, {}, &Term::column);
        if (at->column != term.column) {
            sum.insert(at, Term{term.column, scaled});
        } else if (at->factor == scaled) {
            sum.erase(at);
        } else {
            at->factor ^= scaled;
        }
    }
}

void scale(auto& parts, Factor factor) {
    for (auto& part : parts) {
        part.factor = multiply(factor, part.factor);
    }
}

}  // namespace

void Combination::add(Factor factor, const Combination& other) {
    if (factor == 0) {
        return;
    }
    add_terms(terms, factor, span_of(other.terms));
    symbol.resize(other.symbol.size());
    add_scaled(symbol, factor, other.symbol);
}

Term Combination::pivot() const {
    const Column generation_start = terms.back().column >> generation_shift << generation_shift;
    return *std::ranges::lower_bound(terms, generation_start, {}, &Term::column);
}

Combination combine(const ScaledRows& rows) {
    ScratchTerms terms;
    ScratchSymbols symbols;
    for (const auto& [factor, row] : rows) {
        add_terms(terms, factor, span_of(row->terms));
        symbols.push_back({factor, row->symbol});
    }
    return {{terms.begin(), terms.end()}, sum_scaled({symbols.data(), symbols.size()})};
}

std::size_t Decoder::count_solved(std::span<const Term> terms) const {
    std::size_t count = 0;
    auto column = terms.empty() ? solved_.end() : solved_.lower_bound(terms.front().column);
    for (const Term& term : terms) {
        while (column != solved_.end() && *column < term.column) {
            ++column;
        }
        if (column != solved_.end() && *column == term.column) {
            ++column;
            ++count;
        }
    }
    return count;
}

std::size_t Decoder::count_pivots(std::span<const Term> terms) const {
    return count_solved(terms) + std::ranges::count_if(unsolved_, [&](Column pivot) {
               return std::ranges::binary_search(terms, pivot, {}, &Term::column);
           });
}

std::optional<Column> Decoder::add(std::span<const Term> terms, ByteView symbol,
                                   std::vector<Column>& solved) {
    require(symbol.size() <= symbol_bytes_, "a symbol fits its decoder");
    // Most combinations bring nothing new, so no row or symbol is touched before it has to be.
    if (count_solved(terms) == terms.size()) {
        return std::nullopt;
    }
    ScratchTerms rest;
    ScratchSymbols used;
    auto row = rows_.begin();
    for (const Term& term : terms) {
        // Terms mostly follow one another, so the next row is tried before a search.
        const auto is_behind = [&] { return row != rows_.end() && row->first < term.column; };
        row += is_behind() ? 1 : 0;
        row = is_behind() ? rows_.lower_bound(term.column) : row;
        if (row == rows_.end() || row->first != term.column) {
            add_terms(rest, 1, {&term, 1});
            continue;
        }
        used.push_back({term.factor, row->second.symbol});
        if (!row->second.is_solved()) {
            add_terms(rest, term.factor, span_of(row->second.terms));
            add_terms(rest, 1, {&term, 1});  // cancels the row's pivot
        }
    }
    if (rest.empty()) {
        return std::nullopt;
    }

    Combination added{.terms = {rest.begin(), rest.end()}, .symbol = Bytes(symbol_bytes_)};
    std::ranges::copy(symbol, added.symbol.begin());
    used.push_back({1, added.symbol});
    const auto [pivot, pivot_factor] = added.pivot();
    scale(added.terms, inverse(pivot_factor));
    scale(used, inverse(pivot_factor));
    added.symbol = sum_scaled({used.data(), used.size()});

    clear_column(added, solved);
    if (added.is_solved()) {
        note_solved(pivot, solved);
    } else {
        unsolved_.push_back(pivot);
    }
    rows_.emplace(pivot, std::move(added));
    return pivot;
}

void Decoder::note_solved(Column pivot, std::vector<Column>& solved) {
    solved_.insert(pivot);
    solved.push_back(pivot);
}

void Decoder::clear_column(const Combination& row, std::vector<Column>& solved) {
    const Column pivot = row.pivot().column;
    std::erase_if(unsolved_, [&](Column other_pivot) {
        Combination& other = rows_.at(other_pivot);
        const auto term = std::ranges::lower_bound(other.terms, pivot, {}, &Term::column);
        if (term != other.terms.end() && term->column == pivot) {
            other.add(term->factor, row);
        }
        if (other.is_solved()) {
            note_solved(other_pivot, solved);
        }
        return other.is_solved();
    });
}

void Decoder::forget(const std::function<bool(Column)>& is_unwanted) {
    const auto kept_end = std::remove_if(rows_.begin(), rows_.end(), [&](const auto& row) {
        return std::ranges::any_of(row.second.terms, is_unwanted, &Term::column);
    });
    rows_.erase(kept_end, rows_.end());
    std::erase_if(unsolved_, [&](Column pivot) { return !rows_.contains(pivot); });
    solved_.erase(std::remove_if(solved_.begin(), solved_.end(), std::cref(is_unwanted)), solved_.end());
}

const Bytes* Decoder::solution(Column column) const {
    const auto row = rows_.find(column);
    return row != rows_.end() && row->second.is_solved() ? &row->second.symbol : nullptr;
}

}  // namespace emberline
