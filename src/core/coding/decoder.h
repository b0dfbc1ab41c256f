#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <optional>

#include "core/coding/galois.h"

namespace emberline {

using Column = std::uint64_t;  // names one source symbol
// A column's bits from here up name its generation. Older generations have lower columns.
inline constexpr unsigned generation_shift = 24;

struct Term {
    Column column = 0;
    Factor factor = 0;
    bool operator==(const Term&) const = default;
};

// Boost's small vectors do not convert to a span by themselves.
std::span<const Term> span_of(const auto& terms) {
    return {terms.data(), terms.size()};
}

// A linear combination of source symbols. Its terms rise by column, and no factor is zero.
struct Combination {
    boost::container::small_vector<Term, 1> terms;
    Bytes symbol;

    // this += factor * other
    void add(Factor factor, const Combination& other);
    // The first term of its newest generation, so that a row never waits for a later generation than its
    // pivot's. Else each mix of two would tie one to the next, and a node that lags could solve none.
    [[nodiscard]] Term pivot() const;
    [[nodiscard]] bool is_solved() const { return terms.size() == 1; }
};

struct ScaledRow {
    Factor factor = 0;  // not zero
    const Combination* row = nullptr;
};
using ScaledRows = boost::container::small_vector<ScaledRow, usual_terms_max>;

// The sum of one or more rows, whose symbols have one length.
[[nodiscard]] Combination combine(const ScaledRows& rows);

// Gauss-Jordan elimination, one combination at a time. Each row's pivot has factor 1, and no other row
// names that column. Rows can be mixed and sent on before they are solved.
class Decoder {
public:
    using Rows = boost::container::flat_map<Column, Combination>;

    explicit Decoder(std::size_t symbol_bytes) : symbol_bytes_(symbol_bytes) {}

    // Returns the new row's pivot, or nothing if the combination follows from the rows. A symbol may be
    // short: it is filled up with zeros. The columns that this solves are appended to `solved`.
    std::optional<Column> add(std::span<const Term> terms, ByteView symbol, std::vector<Column>& solved);
    // Drops every row that names such a column.
    void forget(const std::function<bool(Column)>& is_unwanted);

    [[nodiscard]] const Rows& rows() const { return rows_; }
    [[nodiscard]] const Bytes* solution(Column column) const;
    [[nodiscard]] std::size_t unsolved_rows() const { return unsolved_.size(); }
    // How many of the terms name a row's pivot.
    [[nodiscard]] std::size_t count_pivots(std::span<const Term> terms) const;

private:
    [[nodiscard]] std::size_t count_solved(std::span<const Term> terms) const;
    void note_solved(Column pivot, std::vector<Column>& solved);
    void clear_column(const Combination& row, std::vector<Column>& solved);

    std::size_t symbol_bytes_;
    Rows rows_;
    std::vector<Column> unsolved_;               // the pivots of rows with more than one term
    boost::container::flat_set<Column> solved_;  // the others', packed for the search that every frame makes
};

}  // namespace emberline
