// Any bytes, as an order, a notice, a saved record or an answer with wraps, give a node no order and no key.
// With the authority's signature put on them, they are still used or refused.
#include "core/base/require.h"
#include "core/port/crypto.h"
#include "core/service/admin/key_store.h"
#include "core/service/proof/authority.h"
#include "core/service/proof/late_signature.h"
#include "core/service/roster/node_roster.h"
#include "core/support/log_rig.h"
#include "core/wire/key_answer.h"
#include "core/wire/key_call.h"

namespace emberline {
namespace {

constexpr NodeId self{7};

const Authority& authority() {
    static const Authority fixed{{1}};
    return fixed;
}

// Whether the node took anything from it.
bool offer(const Bytes& bytes) {
    static const NodeConfig config{
        .id = self,
        .credentials = CredentialIssuer{authority(), {{self, Role::relay}}}.credentials_for(self)};
    const Records records{{"authority/key", bytes},
                          {"authority/order/1", bytes},
                          {"authority/page/1/0", bytes},
                          {"authority/enrolment/7/0", bytes},
                          {"zones", bytes}};
    WriteQueue writes;
    GossipStore notices;
    LogRig node;
    NodeRoster roster{config, {records}, *node.log, writes, notices};
    KeyStore keys{config, records, writes, notices};
    roster.chain().hand_on(bytes);
    roster.hear({{Topic::unit_order, no_node, 1}, 0, bytes});
    if (!bytes.empty() && bytes.size() <= command_bytes_max) {
        node.append({.payload = bytes});
        roster.on_entry(1, node.log->entry_store().peek(1).value());
    }
    std::ignore = roster.chain().former_members();
    Entry to_zone{.index = 2, .zone = ZoneAddress{"a"}, .passed_by = {1}};
    roster.judge(to_zone);
    roster.hear({{.topic = Topic::unit_order}, 0, bytes});
    notices.retire({.topic = Topic::unit_order});
    if (const auto page = read_order_as<KeyPage>(bytes)) {
        keys.add_page(*page, bytes);
        keys.hear({{Topic::key_page, no_node, page->page}, page->number, bytes});
        keys.switch_to_next();
    }
    if (const auto answer = read_key_answer(bytes)) {
        require(read_key_answer(write_key_answer(*answer)) == answer, "an answer comes back");
        keys.hear_answer({}, {answer->number, {{self, answer->wraps.begin()->second}}});
    }
    require(!read_key_call(config.mesh, bytes), "no tag is guessed");
    require(keys.number() == 0, "no wrap is guessed");
    return !notices.notices().empty() || keys.next();
}

void fuzz(ByteView input) {
    require(!offer({input.begin(), input.end()}), "no signature is guessed");
    static const SigningKey key = authority().signing_key();
    static const Bytes any_order = sign_admin_record(key, UnitRecord{.number = 1});
    constexpr std::size_t mark_bytes = 8;
    Bytes marked(any_order.begin(), any_order.begin() + mark_bytes);
    marked.insert(marked.end(), input.begin(), input.end());
    const Signature signature = sign(key, marked);
    marked.insert(marked.end(), signature.begin(), signature.end());
    offer(marked);
    if (std::optional<AdminRecord> order = read_order(marked)) {
        const Bytes again = sign_admin_record(key, *order);
        if (auto* const history = std::get_if<History>(&*order)) {  // its name covers the padding too
            history->name = name_of_history(again);
            history->signed_record = again;
        }
        require(read_order(again) == order, "an order comes back");
    }
    if (const std::optional<LateSignature> late = read_late_signature(marked)) {
        require(read_late_signature(sign_late(key, MeshId{1}, *late)) == late, "a late signature comes back");
    }
}

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::fuzz({data, size});
    return 0;
}
