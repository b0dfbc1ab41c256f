#include "core/entry/compression.h"

#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"

// The mesh's own records are found by their mark in a body, so they are never compressed.
namespace emberline {

void compress(Entry& entry, const Dictionary& dictionary) {
    std::optional<Bytes> block =
        has_admin_mark(entry.payload) ? std::nullopt : dictionary.compress(entry.payload);
    if (block && block->size() + compressed_head_bytes_max < entry.payload.size()) {
        entry.compressed = std::move(*block);
    }
}

Bytes unpacked(ByteView compressed, const Dictionary& dictionary) {
    std::optional<Bytes> payload = dictionary.decompress(compressed);
    return payload && !has_admin_mark(*payload) ? std::move(*payload) : Bytes{};
}

}  // namespace emberline
