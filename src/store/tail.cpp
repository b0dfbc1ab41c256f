#include "store/tail.h"

#include "core/base/bits.h"
#include "store/checksum.h"

namespace emberline {

void add_changes(WriteBatch& earlier, const WriteBatch& later) {
    for (const auto& [key, value] : later.records) {
        earlier.records[key] = value;
    }
    for (const auto& [index, entry] : later.entries) {
        earlier.entries[index] = entry;
    }
}

ByteView Tail::last_value(const std::string& key) const {
    const auto last = changes_.records.find(key);
    return last != changes_.records.end() && last->second ? ByteView{*last->second} : ByteView{};
}

std::optional<Bytes> Tail::frame_of(const WriteBatch& batch, std::uint64_t commit) const {
    BitWriter out;
    out.number(batch.records.size());
    for (const auto& [key, value] : batch.records) {
        out.blob(bytes_of_key(key));
        out.flag(value.has_value());
        if (value) {  // many records only grow, or change near their end
            const auto same = std::ranges::mismatch(*value, last_value(key)).in1 - value->begin();
            out.number(static_cast<std::uint64_t>(same));
            out.blob({value->begin() + same, value->end()});
        }
    }
    out.number(batch.entries.size());
    for (const auto& [index, entry] : batch.entries) {
        out.number(index);
        out.blob(entry);
    }
    BitWriter frame;
    frame.blob(with_checksum(out.bytes(), commit));  // so no frame from before the last fold passes
    return bytes_ + frame.bytes().size() <= capacity ? std::optional{std::move(frame).take()} : std::nullopt;
}

std::optional<WriteBatch> Tail::take(ByteView frames, std::uint64_t commit) {
    BitReader frame{frames};
    const Bytes content = without_checksum(frame.blob(), commit).value_or(Bytes{});
    BitReader in{content};
    WriteBatch batch;
    for (std::uint64_t left = in.number(); left > 0 && in.ok(); --left) {
        const ByteView key_bytes = in.blob();
        const std::string key{key_bytes.begin(), key_bytes.end()};
        std::optional<Bytes>& value = batch.records[key];
        if (in.flag()) {
            const ByteView same = last_value(key).first(in.number_up_to(last_value(key).size()));
            std::ranges::copy(in.blob(), std::back_inserter(value.emplace(same.begin(), same.end())));
        }
    }
    for (std::uint64_t left = in.number(); left > 0 && in.ok(); --left) {
        Bytes& entry = batch.entries[in.number()];
        std::ranges::copy(in.blob(), std::back_inserter(entry));
    }
    if (!in.ok()) {
        return std::nullopt;
    }
    add_changes(changes_, batch);
    bytes_ += frames.size() - frame.bits_left() / 8;
    ++commits_;
    return batch;
}

// Frames that end sooner are from before a fold, and would bring older values back.
std::optional<std::uint64_t> Tail::commit_before(ByteView frames, std::uint64_t last) {
    constexpr std::uint64_t frames_max = capacity / sizeof(std::uint64_t);  // each has a checksum
    for (std::uint64_t first = last; first > 0 && last - first < frames_max; --first) {
        Tail tail;
        while (tail.take(frames.subspan(tail.bytes()), first + tail.commits())) {
        }
        if (first + tail.commits() > last) {
            return first - 1;
        }
    }
    return std::nullopt;
}

}  // namespace emberline
