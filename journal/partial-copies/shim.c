#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int nr, nw; long rd[100000], wr[100000];
ssize_t pread64(int fd, void *b, size_t n, off64_t o){static ssize_t(*f)(int,void*,size_t,off64_t); if(!f)f=dlsym(RTLD_NEXT,"pread64"); if(n==4096&&nr<100000)rd[nr++]=o/4096; return f(fd,b,n,o);}
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t o){static ssize_t(*f)(int,const void*,size_t,off64_t); if(!f)f=dlsym(RTLD_NEXT,"pwrite64"); if(n==4096&&nw<100000)wr[nw++]=o/4096; return f(fd,b,n,o);}
