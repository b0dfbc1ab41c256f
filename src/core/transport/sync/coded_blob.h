#pragma once

#include "core/transport/sync/symbols.h"

namespace emberline {

using BlobId = std::uint32_t;  // from a hash of the contents
inline constexpr unsigned blob_id_bits = 32;

inline constexpr std::size_t blob_bytes_max = 16384;
// What CodedBlob::write() adds at most. The rest of a packet is its owner's.
inline constexpr std::size_t blob_symbol_bytes_max = 214;

struct BlobSymbol {
    BlobId id = 0;
    std::size_t length = 0;  // of the whole blob
    Combination combination;
};

[[nodiscard]] BlobSymbol read_blob_symbol(BitReader& in);

// Bytes too long for one frame, erasure coded: any frames from any senders complete them, and a node can
// pass on what it has before it has all.
class CodedBlob {
public:
    CodedBlob(BlobId id, ByteView contents);  // 1 to blob_bytes_max
    CodedBlob(BlobId id, std::size_t length);

    // True if it told us something new.
    bool add(const BlobSymbol& symbol);
    // Writes a fresh mix of what is here.
    void write(BitWriter& out, Random& random) const;

    [[nodiscard]] BlobId id() const { return id_; }
    [[nodiscard]] std::size_t symbols() const { return shape_.columns; }
    [[nodiscard]] std::size_t missing() const { return symbols() - decoder_.rows().size(); }
    [[nodiscard]] Bytes contents() const;  // once none is missing

private:
    BlobId id_;
    std::size_t length_;
    SymbolShape shape_;
    Decoder decoder_;
};

}  // namespace emberline
