#include "core/service/event/unread_bulletins.h"

#include <fmt/format.h>

#include <utility>

#include "core/disk/records.h"
#include "core/service/event/event.h"

namespace emberline {

namespace {

constexpr const char* prefix = "event/unread/";

std::string record_key(std::uint64_t time, NodeId author) {
    return fmt::format("{}{}/{}", prefix, time, fmt::underlying(author));
}

}  // namespace

UnreadBulletins::UnreadBulletins(const Records& records, WriteQueue& writes) : writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, prefix)) {
        BitReader in{bytes};
        const std::uint64_t time = in.number();
        const auto author = static_cast<NodeId>(in.bits(node_bits));
        if (const ByteView body = in.blob(); in.ok()) {
            items_[{time, author}].body.assign(body.begin(), body.end());
        }
    }
}

void UnreadBulletins::add(const Notice& bulletin) {
    if (items_.size() >= kept_events_max) {
        erase(items_.begin());
    }
    const NoticeKey& key = bulletin.key;
    items_[{key.detail, key.author}] = {bulletin.body};
    BitWriter out;
    out.number(key.detail);
    out.bits(fmt::underlying(key.author), node_bits);
    out.blob(bulletin.body);
    writes_.put(record_key(key.detail, key.author), std::move(out).take());
}

std::vector<Notice> UnreadBulletins::take_proven(const Trust& trust) {
    std::vector<Notice> proven;
    for (auto item = items_.begin(); item != items_.end();) {
        const auto [time, author] = item->first;
        const std::optional<PublicKey> key = trust.console_key(author, end_of_log);
        if (key && std::exchange(item->second.tried, key) != key && is_bulletin_of(*key, item->second.body)) {
            proven.push_back({{Topic::event, author, time}, 0, std::move(item->second.body)});
            item = erase(item);
        } else {
            ++item;
        }
    }
    return proven;
}

UnreadBulletins::Items::iterator UnreadBulletins::erase(Items::iterator item) {
    writes_.erase(record_key(item->first.first, item->first.second));
    return items_.erase(item);
}

}  // namespace emberline
