// Throwaway probe of each message's legs.
#pragma once
#include <map>
#include <vector>
#include <string>
#include <cstdio>
#include <cstdlib>
#include <algorithm>
inline int knob_generation = 0;
#define K(name, usual) ([]() -> float { static int g = -1; static float v; if (g != knob_generation) { g = knob_generation; const char* s = std::getenv("K_" #name); v = s ? std::strtof(s, nullptr) : static_cast<float>(usual); } return v; }())
namespace probe {
using L = long long;
struct F { std::vector<std::pair<L,L>> v; void note(L val, L slot){ if(v.empty()||val>v.back().first) v.push_back({val,slot}); }
  L at(L s) const { auto i=std::lower_bound(v.begin(),v.end(),std::pair<L,L>{s,0}); return i==v.end()?s+2000:i->second; } };
struct N { float m=0, R=0; std::vector<std::pair<L,L>> wm; std::vector<L> held; F src[12], clock, hold, stable, commit; bool voter=false, fwd=false; L slot=0; std::map<std::pair<L,int>,L> solved; };
inline std::vector<N> nodes(1100);
inline std::map<std::pair<L,int>,unsigned long long> column; inline std::map<unsigned long long,L> sent;
inline bool on=false;
inline std::map<std::string,double> counts;
inline void count(const char* n,double v=1){ if(on) counts[n]+=v; }
inline void dump(std::string path){
  FILE* f=fopen(path.c_str(),"w"); std::map<std::pair<L,int>,int> ms; int nn=0,fw=0;
  for(auto&n:nodes){ for(auto&[k,t]:n.solved) ms[k]++; nn+=n.slot>0; fw+=n.fwd; }
  const char* names[]={"sent","out1","out5","out20","out60","own50","own100","pre50","pre100","Vpre","Vclk","Vhold","stab1","stab50","stab100","com50","com95","com100","c1","c5","c20","c60","c50"};
  std::vector<std::vector<L>> cols(23); std::vector<L> pre(nodes.size()); std::string rows;
  for(auto&[k,c]:ms){ L s=k.first; std::vector<L> own,p,vp,vc,vh,st,co; int w=0,wp=0; L wt=-1,wpt=-1;
    for(size_t i=0;i<nodes.size();++i){ auto&n=nodes[i]; if(!n.slot) continue; auto it=n.solved.find(k); L t=it==n.solved.end()?n.commit.at(s):it->second;
      pre[i]=std::max(pre[i],t); if(i>12) own.push_back(t); p.push_back(pre[i]); st.push_back(n.stable.at(s)); co.push_back(n.commit.at(s)); if(co.back()>wt) wt=co.back(),w=i; if(t>wpt) wpt=t,wp=i;
      if(n.voter){vp.push_back(pre[i]);vc.push_back(std::min(n.clock.at(s),n.hold.at(s)));vh.push_back(n.hold.at(s));} }
    auto q=[&](std::vector<L>&v,double x){std::sort(v.begin(),v.end());return v[size_t(x*(v.size()-1))]-s;};
    L cw[5]={}; for(int j=0;j<12;++j){ std::vector<L> t; for(size_t i=13;i<nodes.size();++i) if(nodes[i].slot) t.push_back(std::min(nodes[i].src[j].at(s),nodes[i].hold.at(s))); double x[]={0,5.0/nn,20.0/nn,60.0/nn,.5}; for(int z=0;z<5;++z) cw[z]=std::max(cw[z],q(t,x[z])); }
    L r[]={sent[column[k]]-s,q(own,0),q(own,5.0/nn),q(own,20.0/nn),q(own,60.0/nn),q(own,.5),q(own,1),q(p,.5),q(p,1),q(vp,.5),q(vc,.5),q(vh,.5),q(st,0),q(st,.5),q(st,1),q(co,.5),q(co,.95),q(co,1),cw[0],cw[1],cw[2],cw[3],cw[4]};
    rows+=std::to_string(s)+" s"+std::to_string(k.second);
    for(int i=0;i<23;++i){if(s>ms.begin()->first.first+400&&s<ms.rbegin()->first.first-300) cols[i].push_back(r[i]); rows+="\t"+std::to_string(r[i]);} rows+="\tn"+std::to_string(wp)+" n"+std::to_string(w)+"\n"; }
  for(int i=0;i<23&&!ms.empty();++i){ auto&v=cols[i]; std::sort(v.begin(),v.end()); fprintf(f,"%s %lld/%lld ",names[i],v[v.size()/2],v[v.size()*98/100]); }
  fprintf(f,"\n   fwd %.2f",1.0*fw/nn); for(auto&[k,v]:counts) fprintf(f," %s %.3f",k.c_str(),v/nn/ms.size());
  fprintf(f,"\n%s",rows.c_str()); fclose(f);
}
}
