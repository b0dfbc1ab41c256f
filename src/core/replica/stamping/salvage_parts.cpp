#include "core/replica/stamping/salvage_parts.h"

#include "core/replica/gossip_store.h"
#include "core/replica/view/codec.h"

namespace emberline::ordering {

namespace {
constexpr std::size_t head_bytes_max = 20;
constexpr std::size_t part_bytes_max = usual_notice_bytes_max - head_bytes_max;
constexpr std::size_t parts_max = 2;
static_assert(message_bytes_max <= parts_max * part_bytes_max);
constexpr unsigned kind_bits = 2;
}  // namespace

std::vector<Bytes> parts_of(const SkippedMessage& skipped) {
    std::vector<Bytes> parts;
    for (ByteView rest = skipped.message.body; !rest.empty();) {
        const ByteView part = rest.first(std::min(rest.size(), part_bytes_max));
        rest = rest.subspan(part.size());
        BitWriter out;
        code_all(out, skipped.message.stamp, skipped.console, !parts.empty());
        out.bits(static_cast<std::uint64_t>(skipped.message.kind), kind_bits);
        out.flag(!rest.empty());
        out.raw(part);
        parts.push_back(std::move(out).take());
    }
    return parts;
}

bool SalvageParts::add(ByteView body) {
    BitReader in{body};
    Place place;
    code_all(in, place.stamp, place.console, place.is_second);
    Part part{.kind = static_cast<MessageKind>(in.bits(kind_bits)), .has_more = in.flag()};
    const ByteView bytes = in.rest();
    part.bytes.assign(bytes.begin(), bytes.end());
    return in.ok() && !bytes.empty() && part.kind != MessageKind::control &&
           parts_.try_emplace(place, std::move(part)).second;
}

void SalvageParts::trim(Stamp from, std::size_t messages) {
    parts_.erase(parts_.begin(), parts_.lower_bound({.stamp = from}));
    while (parts_.size() > parts_max * messages) {
        parts_.erase(std::prev(parts_.end()));
    }
}

std::vector<SkippedMessage> SalvageParts::whole_messages() const {
    std::vector<SkippedMessage> messages;
    for (const auto& [place, part] : parts_) {
        const auto second = parts_.find({place.stamp, place.console, true});
        if (place.is_second || (part.has_more && second == parts_.end())) {
            continue;
        }
        Message message{.stamp = place.stamp, .kind = part.kind, .body = part.bytes};
        if (part.has_more) {
            message.body.insert(message.body.end(), second->second.bytes.begin(), second->second.bytes.end());
        }
        if (message.body.size() <= message_bytes_max) {
            messages.push_back({place.console, std::move(message)});
        }
    }
    return messages;
}

}  // namespace emberline::ordering
