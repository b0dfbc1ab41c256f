#include "core/transport/sync/coded_blob.h"

#include "core/base/require.h"

namespace emberline {

namespace {

constexpr unsigned length_bits = std::bit_width(blob_bytes_max - 1);
// The id, the length, the count of trailing zeros and padding.
constexpr std::size_t header_bytes = 7;

// The fewest columns whose factors and bytes fit a packet. Equal columns keep every frame short.
SymbolShape shape_of(std::size_t length) {
    for (std::size_t columns = 1;; ++columns) {
        const std::size_t bytes = std::max((length + columns - 1) / columns, symbol_bytes_min);
        if (header_bytes + (columns * factor_bits + 7) / 8 + bytes <= blob_symbol_bytes_max) {
            return {columns, bytes};
        }
    }
}

}  // namespace

BlobSymbol read_blob_symbol(BitReader& in) {
    const auto id = static_cast<BlobId>(in.bits(blob_id_bits));
    const std::size_t length = in.bits(length_bits) + 1;
    return {id, length, read_symbol(in, shape_of(length))};
}

CodedBlob::CodedBlob(BlobId id, std::size_t length)
    : id_(id), length_(length), shape_(shape_of(std::min(length, blob_bytes_max))), decoder_(shape_.bytes) {
    require(length >= 1 && length <= blob_bytes_max, "a blob fits its bound");
}

CodedBlob::CodedBlob(BlobId id, ByteView contents) : CodedBlob(id, contents.size()) {
    for (Column column = 0; column < shape_.columns; ++column) {
        const ByteView part = contents.first(std::min(contents.size(), shape_.bytes));
        contents = contents.subspan(part.size());
        add({id, length_, source_symbol(column, part, shape_)});
    }
}

bool CodedBlob::add(const BlobSymbol& symbol) {
    const auto& [terms, bytes] = symbol.combination;
    std::vector<Column> solved;
    return symbol.length == length_ && missing() > 0 &&
           decoder_.add({terms.data(), terms.size()}, bytes, solved).has_value();
}

void CodedBlob::write(BitWriter& out, Random& random) const {
    Combination sum;
    for (const auto& [pivot, row] : decoder_.rows()) {
        mix_in(sum, row, random);
    }
    out.bits(id_, blob_id_bits);
    out.bits(length_ - 1, length_bits);
    write_symbol(out, sum, shape_);
}

Bytes CodedBlob::contents() const {
    Bytes contents;
    for (const auto& [pivot, row] : decoder_.rows()) {
        contents.insert(contents.end(), row.symbol.begin(), row.symbol.end());
    }
    contents.resize(length_);
    return contents;
}

}  // namespace emberline
