#include "core/base/dictionary.h"

#include <xxhash.h>
#include <zdict.h>
#include <zstd.h>

#include <algorithm>
#include <mutex>
#include <string>

#include "core/base/bits.h"
#include "core/base/require.h"

namespace emberline {
namespace {

constexpr int level = 19;  // some 30 µs for 200 bytes
constexpr std::size_t content_bytes_max = 16384;
constexpr std::size_t table_bytes_max = 1024;

// Only a frame's one block travels, since the rest never varies (RFC 8878, 3.1.1): the magic number, no
// flags, and a window of 1 KiB; then the block's header, which says that it is the last and is compressed.
constexpr std::array<std::uint8_t, 6> frame_header{0x28, 0xb5, 0x2f, 0xfd, 0, 0};
constexpr std::size_t last_compressed_block = 1U | 2U << 1U;
constexpr unsigned block_size_shift = 3;
constexpr unsigned block_header_bytes = 3;
constexpr std::size_t framing_bytes = frame_header.size() + block_header_bytes;
static_assert(command_bytes_max <= 1024, "the window holds a payload");

Bytes framed(ByteView block) {
    BitWriter frame;
    frame.raw(frame_header);
    frame.bits(last_compressed_block | block.size() << block_size_shift, 8 * block_header_bytes);
    frame.raw(block);
    return std::move(frame).take();
}

struct Free {
    void operator()(ZSTD_CCtx* context) const { ZSTD_freeCCtx(context); }
    void operator()(ZSTD_DCtx* context) const { ZSTD_freeDCtx(context); }
    void operator()(ZSTD_CDict* tables) const { ZSTD_freeCDict(tables); }
    void operator()(ZSTD_DDict* tables) const { ZSTD_freeDDict(tables); }
};
template <typename Object>
using Owned = std::unique_ptr<Object, Free>;

// A node that is short of memory must not take a sound entry for a bad one.
template <typename Object>
Owned<Object> own(Object* made) {
    return made != nullptr ? Owned<Object>{made} : throw std::bad_alloc{};
}

Bytes joined(std::span<const Bytes> samples, std::size_t bytes_max) {
    Bytes all;
    for (const Bytes& sample : samples) {
        if (all.size() + sample.size() <= bytes_max) {
            all.insert(all.end(), sample.begin(), sample.end());
        }
    }
    return all;
}

}  // namespace

struct Dictionary::Tables {
    Bytes bytes;
    Owned<ZSTD_DDict> to_read;
    std::once_flag first_write;  // only a console needs those, and they take milliseconds to make
    Owned<ZSTD_CDict> to_write;
};

Dictionary::Dictionary(Bytes bytes) {
    if (bytes.empty()) {
        return;
    }
    tables_ = std::make_shared<Tables>();
    if (bytes.size() <= content_bytes_max + table_bytes_max) {
        tables_->to_read.reset(ZSTD_createDDict(bytes.data(), bytes.size()));
    }
    if (!tables_->to_read) {
        throw InputError("the dictionary is damaged");
    }
    tables_->bytes = std::move(bytes);
}

// Half of the samples are text to quote, and the other half show what a new command cannot quote from them.
// The library's own trainer does no better, and needs many more: see journal/compression.md.
Dictionary Dictionary::learn(std::vector<Bytes> samples) {
    // This mixes them, so that each half has every kind.
    std::ranges::sort(samples, {}, [](const Bytes& one) { return XXH3_64bits(one.data(), one.size()); });
    samples.erase(std::ranges::unique(samples).begin(), samples.end());
    if (samples.size() < 2) {
        throw InputError("a dictionary needs two different samples at least");
    }
    const auto quoted = std::span{samples}.first(samples.size() / 2);
    const auto tried = std::span{samples}.subspan(quoted.size());
    const Bytes content = joined(quoted, content_bytes_max);
    const Bytes trials = joined(tried, SIZE_MAX);
    std::vector<std::size_t> sizes;
    std::ranges::transform(tried, std::back_inserter(sizes), [](const Bytes& one) { return one.size(); });

    Bytes bytes(content.size() + table_bytes_max);
    const std::size_t size =
        ZDICT_finalizeDictionary(bytes.data(), bytes.size(), content.data(), content.size(), trials.data(),
                                 sizes.data(), static_cast<unsigned>(sizes.size()), {level, 0, 0});
    if (ZDICT_isError(size) != 0) {
        throw InputError(std::string{"these samples make no dictionary: "} + ZDICT_getErrorName(size));
    }
    bytes.resize(size);
    const Bytes more = joined(tried, content_bytes_max - content.size());
    bytes.insert(bytes.end(), more.begin(), more.end());
    return Dictionary{std::move(bytes)};
}

ByteView Dictionary::bytes() const {
    return tables_ ? ByteView{tables_->bytes} : ByteView{};
}

std::optional<Bytes> Dictionary::compress(ByteView payload) const {
    if (!tables_) {
        return std::nullopt;
    }
    std::call_once(tables_->first_write, [&tables = *tables_] {
        tables.to_write.reset(ZSTD_createCDict(tables.bytes.data(), tables.bytes.size(), level));
    });
    const Owned<ZSTD_CCtx> context = own(ZSTD_createCCtx());
    ZSTD_CCtx_refCDict(context.get(), tables_->to_write.get());
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_contentSizeFlag, 0);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_dictIDFlag, 0);
    Bytes frame(ZSTD_compressBound(payload.size()));
    const std::size_t size =
        ZSTD_compress2(context.get(), frame.data(), frame.size(), payload.data(), payload.size());
    if (ZSTD_isError(size) != 0 || size <= framing_bytes || size - framing_bytes >= payload.size()) {
        return std::nullopt;
    }
    const ByteView block = ByteView{frame}.first(size).subspan(framing_bytes);
    // This also turns down a frame of any other shape.
    return std::ranges::equal(decompress(block).value_or(Bytes{}), payload)
               ? std::optional{Bytes{block.begin(), block.end()}}
               : std::nullopt;
}

std::optional<Bytes> Dictionary::decompress(ByteView block) const {
    if (!tables_ || block.size() > command_bytes_max) {
        return std::nullopt;
    }
    const Bytes frame = framed(block);
    std::array<std::uint8_t, command_bytes_max> payload{};
    const std::size_t size =
        ZSTD_decompress_usingDDict(own(ZSTD_createDCtx()).get(), payload.data(), payload.size(), frame.data(),
                                   frame.size(), tables_->to_read.get());
    if (ZSTD_isError(size) != 0 || size == 0) {
        return std::nullopt;
    }
    return Bytes(payload.data(), payload.data() + size);
}

bool Dictionary::operator==(const Dictionary& other) const {
    return std::ranges::equal(bytes(), other.bytes());
}

}  // namespace emberline
